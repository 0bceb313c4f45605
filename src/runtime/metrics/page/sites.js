// Progress by site and rack: one element for each rack, and none for a member.

import {createElement, createLink, setContent} from "./dom.js";
import {formatCount, formatOffset, formatPercentage, formatRack} from "./format.js";

const groupMembers = (members, field) => [...Map.groupBy(members, member => member[field])];

function getConfirmedOffset(members) {
  const offsets = members.filter(member => member.state !== "ejected").map(member => member.confirmed_offset);
  return offsets.reduce((minimum, offset) => Math.min(minimum, offset), offsets[0] ?? 0);
}

function getRackClass(members) {
  const hasState = state => members.some(member => member.state === state);
  const faultState = ["ejected", "not_seen"].find(hasState);
  if (faultState) return faultState;
  if (!hasState("receiving")) return "complete";
  const hasCondition = condition => members.some(member => member.conditions.includes(condition));
  return ["no_group_data", "lagging"].some(hasCondition) ? "degraded" : "receiving";
}

function formatStateCounts(members) {
  const groups = groupMembers(members, "state").sort(([, left], [, right]) => right.length - left.length);
  return groups.map(([state, group]) => `${formatCount(group.length)} ${state.replace("_", " ")}`).join(", ");
}

function createRack(name, members, status) {
  const offset = getConfirmedOffset(members);
  const labels = [name || "(no rack)", formatOffset(offset, status)].map(text => createElement("span", {}, text));
  const element = createLink({search: formatRack(members[0])}, ...labels);
  element.className = `rack ${getRackClass(members)}`;
  element.title = `${formatRack(members[0])}: ${formatStateCounts(members)}`;
  element.style.setProperty("--progress", formatPercentage(offset, status));
  return element;
}

function createSite(name, members, status) {
  const title = `${name || "(no site)"}: ${formatOffset(getConfirmedOffset(members), status)} `;
  const racks = groupMembers(members, "rack").map(([rack, rackMembers]) => createRack(rack, rackMembers, status));
  return [
    createElement("h3", {}, title, createElement("small", {}, formatStateCounts(members))),
    createElement("div", {className: "racks"}, ...racks),
  ];
}

export function renderSites(status) {
  const nameLength = status.members.reduce((maximum, member) => Math.max(maximum, member.rack.length || 8), 0);
  const width = Math.min(nameLength, 24) + (status.kind === "stream" ? 11 : 8);
  document.getElementById("sites").style.setProperty("--rack-width", `${width}ch`);
  const sites = groupMembers(status.members, "site");
  setContent("sites", ...sites.flatMap(([name, members]) => createSite(name, members, status)));
}
