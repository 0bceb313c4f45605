// The parts that only a monitor serves: all transfers, their verdicts and the inventory.

import {createElement, setContent, setRows} from "./dom.js";
import {formatCount, formatDuration, formatName, formatRunState, formatTime} from "./format.js";

export function renderTransfers(transfers, selectedKey) {
  setContent("transfers", ...transfers.map(({key, state, outdated_count: outdatedCount}) => {
    const isSettled = state === "unknown" || state.startsWith("delivered");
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

export function renderHolders(inventory) {
  const countState = state => formatCount(inventory.members.filter(member => member.state === state).length);
  setContent("holders", `${countState("up_to_date")} of ${formatCount(inventory.members.length)} up to date`);
  setContent("holders-detail", `${countState("outdated")} outdated, ${countState("unreachable")} unreachable`);
  const expectation = inventory.version ? `have version ${inventory.version} or a later one` : "are up to date";
  setContent("inventory-title", `Inventory of ${Math.floor(inventory.age_s)} s ago: members that ${expectation}`);
}
