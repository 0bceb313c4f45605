// A run's timeline: its phases and each site's rate on one time axis, and the last members.

import {createElement, createLink, createMemberLink, setContent, setRows} from "./dom.js";
import {formatCount, formatDuration, formatName, formatRack, formatRate, formatSize} from "./format.js";

const formatSeconds = seconds => seconds < 60 ? `${seconds.toFixed(1)} s` : formatDuration(seconds);
const formatShare = share => `${Math.min(share, 1) * 100}%`;
const getCauseClass = cause => `cause cause-${cause}`;

function createBox(className, title, style, ...children) {
  const element = createElement("span", {className, title}, ...children);
  Object.assign(element.style, style);
  return element;
}

function formatFinishTimes({half_s: half, ninety_s: ninety, all_s: all}) {
  if (half === null) return all === null ? "unfinished" : `until ${formatSeconds(all)}`;
  const steps = [["half", half], ["90%", ninety], ["all", all]].filter(([, time]) => time !== null);
  return steps.map(([label, time]) => `${label} ${formatSeconds(time)}`).join(", ");
}

function formatMemberFinish({finish_s: time, ejection_reason: reason}) {
  const parts = [time !== null && formatSeconds(time), reason && `ejected: ${formatName(reason)}`];
  return parts.filter(Boolean).join(", ") || "unfinished";
}

/** Returns a bar that divides the time among its causes, and the longest of them as text. */
function createLimits(limits, descriptions) {
  const entries = Object.entries(limits).sort(([, left], [, right]) => right - left);
  const parts = entries.map(([cause, seconds]) =>
    createBox(getCauseClass(cause), `${descriptions[cause]}: ${formatSeconds(seconds)}`, {flexGrow: seconds * 1000}));
  const labels = entries.slice(0, 3).map(([cause, seconds]) => `${formatName(cause)} ${formatSeconds(seconds)}`);
  return [createElement("div", {className: "limits"}, ...parts), createElement("small", {}, labels.join(", "))];
}

function createPhaseRow({name, start_s: start, finish}, duration) {
  const ends = [finish.half_s, finish.ninety_s, finish.all_s ?? duration];
  const bars = ends.map((end, index) => end === null ? "" : createBox(`phase-bar step-${index}`, "", {
    left: formatShare(start / duration), width: formatShare((end - start) / duration)}));
  return [createElement("div", {className: "phase"}, name, " ", createElement("small", {}, formatFinishTimes(finish))),
          createElement("div", {className: "phase-track"}, ...bars)];
}

function createSiteRow(site, {interval_s: intervalLength, descriptions}, duration) {
  const peakRate = Math.max(0, ...site.intervals.map(interval => interval.rate_bps));
  const bars = site.intervals.map(({rate_bps: rate, ingress_bps: ingress, cause}, index) => {
    const start = index * intervalLength;
    if (cause === null || start >= duration) return "";
    const title = `${formatSeconds(start)}: ${formatRate(rate)}, ingress ${formatRate(ingress)}, ` +
                  `limited by ${descriptions[cause]}`;
    return createBox(getCauseClass(cause), title, {
      left: formatShare(start / duration),
      width: formatShare(Math.min(intervalLength, duration - start) / duration),
      height: formatShare(rate / (peakRate || 1))});
  });
  const peakLabel = createElement("small", {}, `up to ${formatRate(peakRate)}`);
  return [createElement("div", {}, site.name || "(no site)", " ", peakLabel),
          createElement("div", {className: "site-track"}, ...bars)];
}

export function renderTimeline({timeline, elapsed_s: elapsed, finished_at: finishedAt}) {
  const {phases, sites, descriptions} = timeline;
  const verdictTime = finishedAt && phases.find(phase => phase.name === "verdict")?.finish.all_s;
  const duration = Math.max(verdictTime || elapsed, 0.001);
  const axisLabels = [0, 0.5, 1].map(share => createElement("span", {}, formatSeconds(duration * share)));
  setContent("timeline-title", `Where the time went: mostly limited by ${descriptions[timeline.cause]}`);
  setContent("timeline-legend", ...Object.entries(descriptions).map(([cause, description]) =>
    createBox(`cause-${cause}`, "", {}, description)));
  setContent("timeline-plot", ...phases.flatMap(phase => createPhaseRow(phase, duration)),
             ...sites.flatMap(site => createSiteRow(site, timeline, duration)),
             createElement("div", {className: "axis"}, ...axisLabels));
  setRows("timeline-sites", sites, Infinity, site => [
    [createLink({search: `${site.name}/`}, site.name || "(no site)"), " ",
     createElement("small", {}, formatCount(site.member_count))],
    formatFinishTimes(site.finish),
    formatRate(site.rate_bps),
    formatSize(site.ingress_bytes),
    [createElement("b", {}, descriptions[site.cause]), ...createLimits(site.limit_s, descriptions)],
  ]);
  setRows("timeline-members", timeline.last_members, Infinity, member => [
    createMemberLink(member.name),
    formatRack(member),
    formatMemberFinish(member),
    [createElement("b", {}, descriptions[member.cause]), ...createLimits(member.limit_s, descriptions)],
  ]);
}
