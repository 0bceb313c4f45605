// The lists of members, and the selected member's position in the trees.

import {createLink, createMemberLink, setContent, setRows} from "./dom.js";
import {formatMemberState, formatRack} from "./format.js";

const MAX_LIST_ROW_COUNT = 12;
const MAX_SEARCH_ROW_COUNT = 100;

function setMemberRows(elementId, members, maxRowCount, status) {
  const getCells = member => [createMemberLink(member.name), formatRack(member), formatMemberState(member, status)];
  setRows(elementId, members, maxRowCount, getCells);
}

export function renderLists(status) {
  const slowest = status.slowest.map(name => status.members.find(member => member.name === name));
  setMemberRows("slowest", slowest, MAX_LIST_ROW_COUNT, status);
  setMemberRows("ejections", status.members.filter(member => member.state === "ejected"), MAX_LIST_ROW_COUNT, status);
  setRows("relay", status.racks_in_relay, MAX_LIST_ROW_COUNT, rack => [createLink({search: rack}, rack)]);
}

/** `query` is a whole "SITE/RACK", or else a part of a name, site, rack, state, ejection reason or condition. */
function findMembers(members, query) {
  const rackMembers = members.filter(member => formatRack(member) === query);
  if (rackMembers.length > 0) return rackMembers;
  const pattern = query.trim().toLowerCase();
  return members.filter(member =>
    [member.name, formatRack(member), member.state, member.ejection_reason ?? "", ...member.conditions]
      .some(text => text.toLowerCase().includes(pattern)));
}

export function renderSearch(status, query) {
  if (query) setMemberRows("search-results", findMembers(status.members, query), MAX_SEARCH_ROW_COUNT, status);
  else setContent("search-results");
}

/** `trees.parents[stripe][index]` is an index into `status.members`, or null for the sender. */
export function renderSelection(status, trees, name) {
  const index = status.members.findIndex(member => member.name === name);
  document.getElementById("selection").hidden = index < 0;
  if (index < 0) return;
  const member = status.members[index];
  setContent("selection-name", name);
  const details = [trees.addresses[index], formatRack(member), formatMemberState(member, status)];
  setContent("selection-detail", details.join(" · "));
  const createIndexLink = memberIndex => createMemberLink(status.members[memberIndex].name);
  setRows("trees", [...trees.parents.entries()], Infinity, ([stripe, parents]) => [
    stripe,
    parents[index] === null ? "(sender)" : createIndexLink(parents[index]),
    parents.flatMap((parent, child) => parent === index ? [createIndexLink(child), " "] : []),
  ]);
}
