// Values of status.json as text.

function formatQuantity(value, units) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(value, 1)) / 3), units.length - 1);
  return `${Number((value / 1000 ** exponent).toPrecision(3))} ${units[exponent]}`;
}

export const formatSize = byteCount => formatQuantity(byteCount, ["B", "kB", "MB", "GB", "TB", "PB"]);
export const formatRate = bitsPerSecond => formatQuantity(bitsPerSecond, ["bit/s", "kbit/s", "Mbit/s", "Gbit/s"]);
export const formatCount = count => count.toLocaleString("en");
export const formatRack = member => `${member.site}/${member.rack}`;

export function formatDuration(seconds) {
  const minutesAndSeconds = new Date((seconds % 3600) * 1000).toISOString().slice(14, 19);
  return seconds < 3600 ? minutesAndSeconds : `${Math.floor(seconds / 3600)}:${minutesAndSeconds}`;
}

export const formatPercentage = (offset, status) => `${status.bytes ? Math.floor(offset * 100 / status.bytes) : 100}%`;

/** Returns a percentage for a dataset, and a size for a stream, whose end is unknown. */
export function formatOffset(offset, status) {
  return status.kind === "stream" ? formatSize(offset) : formatPercentage(offset, status);
}

export function formatMemberState(member, status) {
  if (member.state === "ejected") return `ejected: ${member.ejection_reason}`;
  const state = member.state === "receiving" ? formatOffset(member.confirmed_offset, status) : member.state;
  return [state, ...member.conditions].join(", ");
}
