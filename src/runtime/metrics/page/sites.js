// Members by site and rack: one element for each rack, and none for a member.

import {createElement, createLink, setContent} from "./dom.js";
import {formatCount, formatName, formatOffset, formatPercentage, formatRack} from "./format.js";

const groupMembers = (members, field) => [...Map.groupBy(members, member => member[field])];

function formatStateCounts(members, getState) {
  const groups = [...Map.groupBy(members, getState)].sort(([, left], [, right]) => right.length - left.length);
  return groups.map(([state, group]) => `${formatCount(group.length)} ${formatName(state)}`).join(", ");
}

/** `summarize(members)` returns a group's `label`, `progress` and `className`. `labelLength` is the longest label's. */
function renderSites(elementId, members, {summarize, getState, labelLength}) {
  const createRack = ([name, rackMembers]) => {
    const {label, progress, className} = summarize(rackMembers);
    const labels = [name || "(no rack)", label].map(text => createElement("span", {}, text));
    const element = createLink({search: formatRack(rackMembers[0])}, ...labels);
    element.className = `rack ${className}`;
    element.title = `${formatRack(rackMembers[0])}: ${formatStateCounts(rackMembers, getState)}`;
    element.style.setProperty("--progress", progress);
    return element;
  };
  const createSite = ([name, siteMembers]) => [
    createElement("h3", {}, `${name || "(no site)"}: ${summarize(siteMembers).label} `,
                  createElement("small", {}, formatStateCounts(siteMembers, getState))),
    createElement("div", {className: "racks"}, ...groupMembers(siteMembers, "rack").map(createRack)),
  ];
  const nameLength = members.reduce((maximum, member) => Math.max(maximum, member.rack.length || 8), 0);
  const width = Math.min(nameLength, 24) + labelLength + 4;
  document.getElementById(elementId).style.setProperty("--rack-width", `${width}ch`);
  setContent(elementId, ...groupMembers(members, "site").flatMap(createSite));
}

function getProgressClass(members) {
  const hasState = state => members.some(member => member.state === state);
  const hasCondition = condition => members.some(member => member.conditions.includes(condition));
  if (hasState("ejected")) return "ejected";
  if (hasState("not_seen") || hasCondition("silent")) return "not_seen";
  if (!hasState("receiving")) return "complete";
  return ["no_group_data", "lagging"].some(hasCondition) ? "degraded" : "receiving";
}

export function renderProgressByRack(status) {
  const summarize = members => {
    const offsets = members.filter(member => member.state !== "ejected").map(member => member.confirmed_offset);
    const offset = offsets.reduce((minimum, value) => Math.min(minimum, value), offsets[0] ?? 0);
    const className = getProgressClass(members);
    return {label: formatOffset(offset, status), progress: formatPercentage(offset, status), className};
  };
  const getState = member => {
    if (member.state !== "receiving") return member.state;
    if (member.conditions.includes("silent")) return "silent";
    return status.finished_at ? "unconfirmed" : member.state;
  };
  renderSites("sites", status.members, {summarize, getState, labelLength: status.kind === "stream" ? 7 : 4});
}

export function renderInventoryByRack(inventory) {
  const summarize = members => {
    const count = members.filter(member => member.state === "up_to_date").length;
    const fault = ["unreachable", "outdated"].find(state => members.some(member => member.state === state));
    const label = `${formatCount(count)}/${formatCount(members.length)}`;
    return {label, progress: `${count * 100 / members.length}%`, className: fault ?? (count ? "complete" : "not_selected")};
  };
  renderSites("inventory", inventory.members, {summarize, getState: member => member.state, labelLength: 5});
}
