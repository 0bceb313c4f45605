// The parts that only a monitor serves: all transfers, their verdicts and the inventory.

import {createElement, createLink, setContent, setRows} from "./dom.js";
import {formatCount, formatDuration, formatHolding, formatName, formatRunState, formatTime} from "./format.js";

export function renderTransfers(transfers, selectedKey) {
  setContent("transfers", ...transfers.map(({key, state, outdated_count: outdatedCount}) => {
    const isSettled = ["unknown", "superseded"].includes(state) || state.startsWith("delivered");
    const [kind, name] = key.split("/");
    const summary = outdatedCount ? `${formatCount(outdatedCount)} missing` : "";
    const details = [kind === "stream" && kind, isSettled ? summary : formatName(state)].filter(Boolean);
    return createElement("a", {
      href: `?${new URLSearchParams({transfer: key})}`,
      className: isSettled && outdatedCount !== null ? (outdatedCount ? "outdated" : "complete") : state,
      ariaCurrent: key === selectedKey ? "page" : null,
    }, name, " ", createElement("small", {}, details.join(", ")));
  }));
}

export function renderVerdicts(verdicts) {
  setRows("verdicts", verdicts.toReversed(), Infinity, verdict => [
    verdict.version,
    [createElement("b", {className: verdict.result}, formatRunState(verdict.result, verdict.operation)),
     createElement("p", {}, verdict.error)],
    `${formatCount(verdict.delivered_count)} of ${formatCount(verdict.member_count)}`,
    formatDuration(verdict.duration_s),
    formatTime(verdict.finished_at),
  ]);
}

export function renderHolders({members, version, age_s: age}) {
  const countState = state => members.filter(member => member.state === state).length;
  const formatState = state => `${formatCount(countState(state))} ${formatName(state)}`;
  const isCanary = countState("not_selected") > 0;
  const holders = `${formatCount(countState("up_to_date"))} of ${formatCount(members.length)}`;
  setContent("holders", `${holders} ${isCanary ? `on canary ${version}` : "up to date"}`);
  const states = [...(isCanary ? ["not_selected"] : []), "outdated", "unreachable"];
  setContent("holders-detail", states.map(formatState).join(", "));
  const expectation = version ? `have version ${version}` : "are up to date";
  setContent("inventory-title", `Inventory of ${Math.floor(age)} s ago: members that ${expectation}`);
}

export function renderVersionCounts({members}) {
  const groups = Map.groupBy(members, member => member.state === "unreachable" ? member.state : formatHolding(member));
  const rows = [...groups].sort(([, left], [, right]) => right.length - left.length);
  setRows("versions", rows, Infinity, ([search, group]) => [
    createLink({search}, group[0].state === "unreachable" ? "unknown" : group[0].detail),
    formatCount(group.length),
    createElement("b", {className: group[0].state}, formatName(group[0].state)),
  ]);
}
