// Polls overview.json, and renders the page from the latest reply. A sender's reply has only `status`.

import {setContent} from "./dom.js";
import {renderHolders, renderTransfers, renderVerdicts, renderVersionCounts} from "./fleet.js";
import {formatRunState} from "./format.js";
import {
  listInventoryEntries, listRunEntries, mergeEntries, renderOutdatedList, renderRunLists, renderSearch, renderSelection,
} from "./members.js";
import {RateChart} from "./rate_chart.js";
import {renderInventoryByRack, renderProgressByRack} from "./sites.js";
import {createNotice, createRunNotice, renderSummary} from "./summary.js";
import {renderTimeline} from "./timeline.js";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;
/** A monitor needs 2 s to find that a sender does not answer. */
const STALE_AGE_S = 4;

const searchInput = document.getElementById("search");
const chart = new RateChart();
let overview = {};
let trees = null;
let replyTime = Date.now();

const getFragmentParameter = name => new URLSearchParams(location.hash.slice(1)).get(name);
const getReplyAge = () => Math.floor((Date.now() - replyTime) / 1000);
/** A sender's verdict stays true after it has exited. */
const isStale = () => getReplyAge() >= STALE_AGE_S && Boolean(overview.transfers || !overview.status?.finished_at);

async function fetchJson(path) {
  const response = await fetch(path + location.search, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  if (!response.ok) throw new Error(`${path} returned HTTP status ${response.status}`);
  return response.json();
}

function createStaleNotice() {
  const cause = overview.transfers ? "The monitor is stopped or unreachable."
                                   : "The sender is paused, killed or unreachable, and its verdict is unknown.";
  return createNotice("no_reply", `No reply for ${getReplyAge()} s.`, "The figures below are that old. ", cause);
}

function renderHeader() {
  const {status, selected, verdicts, errors = []} = overview;
  const name = status ? `${status.kind} ${status.name}${status.version && `, version ${status.version}`}`
                      : selected?.replace("/", " ");
  document.title = name ? `treecast: ${name}` : "treecast";
  setContent("title", document.title);
  document.getElementById("status-link").href = `status.json${location.search}`;
  const state = isStale() ? "no_reply" : status?.state ?? "unknown";
  document.body.classList.toggle("stale", isStale());
  document.getElementById("state").className = state;
  setContent("state", state === "unknown" ? "no sender state" : formatRunState(state, status?.operation));
  const notice = isStale() ? createStaleNotice() : status && createRunNotice(status, verdicts?.at(-1));
  setContent("notices", ...(notice ? [notice] : []), ...errors.map(error => createNotice("failed", error)));
}

function renderPage() {
  const {status, transfers, inventory, verdicts} = overview;
  const hasRun = status?.members.length > 0;
  const isSending = status?.state === "sending";
  // After a run, the inventory is more recent than the sender's last knowledge.
  const showsRunMembers = hasRun && (isSending || !inventory);
  const parts = {
    monitor: transfers?.length,
    run: hasRun,
    racks: showsRunMembers,
    live: isSending && !isStale(),
    buffer: isSending && status.buffer,
    chart: chart.hasPoints(),
    trees: isSending && trees?.addresses.length === status.members.length,
    members: hasRun || inventory,
    inventory,
    holders: inventory && !(isSending && status.kind === "dataset"),
    verdicts: verdicts?.length,
    timeline: status?.timeline,
  };
  for (const element of document.querySelectorAll("[data-part]")) element.hidden = !parts[element.dataset.part];
  renderHeader();

  const runEntries = hasRun ? listRunEntries(status) : [];
  const inventoryEntries = inventory ? listInventoryEntries(inventory) : [];
  if (transfers) renderTransfers(transfers, overview.selected);
  if (verdicts) renderVerdicts(verdicts);
  if (parts.chart) chart.renderChart();
  if (parts.timeline) renderTimeline(status);
  if (hasRun) {
    renderSummary(status);
    renderProgressByRack(status);
    renderRunLists(status, runEntries);
  }
  if (inventory) {
    renderHolders(inventory);
    renderVersionCounts(inventory);
    renderInventoryByRack(inventory);
    renderOutdatedList(inventoryEntries);
  }
  const entries = mergeEntries(showsRunMembers ? runEntries : [], inventoryEntries);
  renderSearch(entries, searchInput.value);
  renderSelection(entries, parts.trees ? trees : null, getFragmentParameter("member"));
}

/** Puts `key` into the URL, because the monitor's default transfer changes with each start and verdict. */
function pinTransfer(key) {
  history.replaceState(null, "", `?${new URLSearchParams({transfer: key})}${location.hash}`);
}

async function refreshOverview() {
  try {
    overview = await fetchJson("overview.json");
    replyTime = Date.now();
    if (overview.selected && !location.search) pinTransfer(overview.selected);
    if (overview.status) chart.addStatus(overview.status);
    // The roster, and so the trees, can change during a run.
    if (overview.status?.state === "sending" && getFragmentParameter("member")) trees = await fetchJson("trees.json");
  } catch (error) {
    console.warn(error);
  }
  setTimeout(refreshOverview, REFRESH_INTERVAL_MS);
  renderPage();
}

/** Renders what the URL fragment selects, and scrolls it into view. */
function showFragment() {
  searchInput.value = getFragmentParameter("search") ?? searchInput.value;
  renderPage();
  const sectionId = getFragmentParameter("member") ? "selection" : "search-section";
  document.getElementById(sectionId).scrollIntoView({block: "nearest"});
}

searchInput.value = getFragmentParameter("search") ?? "";
searchInput.addEventListener("input", renderPage);
window.addEventListener("hashchange", showFragment);
// A link to the current fragment causes no hashchange event.
document.addEventListener("click", event => {
  if (event.target.closest("a[href^='#']")?.href === location.href) showFragment();
});
document.addEventListener("click", event => {
  if (!event.target.matches("table button")) return;
  event.target.closest("table").classList.add("expanded");
  renderPage();
});
setInterval(() => isStale() && renderPage(), REFRESH_INTERVAL_MS);
refreshOverview();
