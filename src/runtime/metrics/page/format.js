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

/** Returns a state, reason or condition such as "not_seen" as words. */
export const formatName = name => name.replaceAll("_", " ");
export const formatTime = timestamp => `${timestamp.slice(0, 10)} ${timestamp.slice(11, 19)} UTC`;

const OPERATION_WORDS = {
  send: ["sending", "delivered"],
  rollback: ["rolling back", "restored"],
  revoke: ["revoking", "revoked"],
  retire: ["retiring", "retired"],
};

/** Returns a run's state or result in the words of its operation. */
export function formatRunState(state, operation = "send") {
  const [activity, outcome] = OPERATION_WORDS[operation];
  if (state === "failed" && operation !== "send") return `${operation} failed`;
  return formatName(state).replace("sending", activity).replace("delivered", outcome);
}

function formatProgress(member, status) {
  const offset = formatOffset(member.confirmed_offset, status);
  if (member.state === "receiving") return status.finished_at ? `unconfirmed at ${offset}` : offset;
  if (member.state !== "ejected") return formatName(member.state);
  const ejection = `ejected: ${formatName(member.ejection_reason)}`;
  if (member.completion_s !== null) return `${ejection}, has caught up`;
  return member.conditions.includes("catching_up") ? `${ejection}, ${offset}` : ejection;
}

export function formatMemberState(member, status) {
  const conditions = member.conditions.map(
    condition => condition === "silent" ? `silent for ${Math.floor(member.silent_s)} s` : formatName(condition));
  return [formatProgress(member, status), ...conditions].join(", ");
}

/** `member` is an entry of the inventory. */
export const formatHolding = member => `${formatName(member.state)}: ${member.detail}`;
