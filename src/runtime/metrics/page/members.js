// The lists of members, and the selected member's position in the trees.
// An entry is a member of the status or of the inventory, with its state as text in `description`.

import {createLink, createMemberLink, setContent, setRows} from "./dom.js";
import {formatHolding, formatMemberState, formatName, formatRack} from "./format.js";

const INITIAL_ROW_COUNT = 100;

export const listRunEntries = status =>
  status.members.map(member => ({...member, description: formatMemberState(member, status)}));
export const listInventoryEntries = inventory =>
  inventory.members.map(member => ({...member, description: formatHolding(member)}));

/** Appends the inventory's entries of the members that the run does not address. */
export function mergeEntries(runEntries, inventoryEntries) {
  const names = new Set(runEntries.map(entry => entry.name));
  return [...runEntries, ...inventoryEntries.filter(entry => !names.has(entry.name))];
}

function setMemberRows(elementId, entries) {
  const getCells = entry => [createMemberLink(entry.name), formatRack(entry), entry.description];
  setRows(elementId, entries, INITIAL_ROW_COUNT, getCells);
}

export function renderRunLists(status, entries) {
  setMemberRows("slowest", status.slowest.map(name => entries.find(entry => entry.name === name)));
  setMemberRows("ejections", entries.filter(entry => entry.state === "ejected"));
  setRows("relay", status.racks_in_relay, INITIAL_ROW_COUNT, rack => [createLink({search: rack}, rack)]);
}

export function renderOutdatedList(entries) {
  setMemberRows("outdated", entries.filter(entry => ["outdated", "unreachable"].includes(entry.state)));
}

/** `query` is a whole "SITE/RACK", or else a part of a name, address, site, rack, state or description. */
function findEntries(entries, query) {
  const rackEntries = entries.filter(entry => formatRack(entry) === query);
  if (rackEntries.length > 0) return rackEntries;
  const normalizeText = text => formatName(text).trim().toLowerCase();
  const pattern = normalizeText(query);
  return entries.filter(entry => [entry.name, entry.address, formatRack(entry), entry.state, entry.description]
    .some(text => normalizeText(text).includes(pattern)));
}

export function renderSearch(entries, query) {
  if (query) setMemberRows("search-results", findEntries(entries, query));
  else setContent("search-results");
}

/** `trees.parents[stripe][index]` is an index into `entries`, or null for the sender. `trees` may be null. */
export function renderSelection(entries, trees, name) {
  const index = entries.findIndex(entry => entry.name === name);
  document.getElementById("selection").hidden = index < 0;
  if (index < 0) return;
  const entry = entries[index];
  setContent("selection-name", name);
  const software = entry.software_version && `treecast ${entry.software_version}`;
  const details = [entry.address, formatRack(entry), entry.description, software];
  setContent("selection-detail", details.filter(Boolean).join(" · "));
  if (!trees) return;
  if (index >= trees.addresses.length) return setRows("trees", [], Infinity);
  const createIndexLink = memberIndex => createMemberLink(entries[memberIndex].name);
  setRows("trees", [...trees.parents.entries()], Infinity, ([stripe, parents]) => [
    stripe,
    parents[index] === null ? "(sender)" : createIndexLink(parents[index]),
    parents.flatMap((parent, child) => parent === index ? [createIndexLink(child), " "] : []),
  ]);
}
