// Polls status.json, and renders the page from the latest reply.

import {createMemberLink, setContent} from "./dom.js";
import {formatCount, formatDuration, formatOffset, formatRate, formatSize} from "./format.js";
import {renderLists, renderSearch, renderSelection} from "./members.js";
import {RateChart} from "./rate_chart.js";
import {renderSites} from "./sites.js";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;

const searchInput = document.getElementById("search");
/** The `status`, `trees` and `chart` of the sender's run. */
let run = null;
let isConnected = false;

const getFragmentParameter = name => new URLSearchParams(location.hash.slice(1)).get(name);

async function fetchJson(path) {
  const response = await fetch(path, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  if (!response.ok) throw new Error(`${path} returned HTTP status ${response.status}`);
  return response.json();
}

function renderLimit(status) {
  const isSent = status.kind === "dataset" && status.sent_offset >= status.bytes;
  const member = isSent ? status.slowest[0] : status.limit.member;
  setContent("limit", isSent ? "pending confirmations" : status.limit.description);
  setContent("limit-detail", ...(member ? ["at ", createMemberLink(member)] : []));
}

function renderSummary(status, rate) {
  const isDataset = status.kind === "dataset";
  document.title = `treecast: ${status.kind} ${status.name}${status.version && `, version ${status.version}`}`;
  setContent("title", document.title);
  setContent("progress", `${formatOffset(status.sent_offset, status)} sent`);
  setContent("progress-detail", `of ${formatSize(status.bytes)}${isDataset ? "" : " spooled"}; `,
             `${formatOffset(status.confirmed_offset, status)} confirmed by all`);
  const remainingSeconds = isDataset && rate ? (status.bytes - status.sent_offset) * 8 / rate : 0;
  setContent("rate", rate === null ? "measuring" : formatRate(rate));
  setContent("rate-detail", `${formatDuration(status.elapsed_s)} elapsed`,
             remainingSeconds > 0 ? `, ${formatDuration(remainingSeconds)} remaining` : "");
  setContent("members", `${formatCount(status.joined_count)} of ${formatCount(status.member_count)} joined`);
  setContent("members-detail",
             `${formatCount(status.complete_count)} complete, ${formatCount(status.ejected_count)} ejected`);
}

function renderPage() {
  document.body.classList.toggle("stale", !isConnected);
  setContent("state", isConnected ? run.status.state : "no reply: the send has ended, or the sender is unreachable");
  if (!run) return;
  renderSummary(run.status, run.chart.getRate());
  renderLimit(run.status);
  run.chart.renderChart();
  renderSites(run.status);
  renderLists(run.status);
  renderSearch(run.status, searchInput.value);
  renderSelection(run.status, run.trees, getFragmentParameter("member"));
}

/** Another run, with another roster, may have taken over the address since the previous status. */
function isSameRun(status) {
  return isConnected && status.elapsed_s >= run.status.elapsed_s &&
    ["name", "version", "member_count"].every(field => status[field] === run.status[field]);
}

async function refreshStatus() {
  try {
    const status = await fetchJson("status.json");
    if (!isSameRun(status)) run = {trees: await fetchJson("trees.json"), chart: new RateChart()};
    run.status = status;
    run.chart.addStatus(status);
    isConnected = true;
  } catch (error) {
    console.warn(error);
    isConnected = false;
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
  renderPage();
}

searchInput.value = getFragmentParameter("search") ?? "";
searchInput.addEventListener("input", () => run && renderSearch(run.status, searchInput.value));
window.addEventListener("hashchange", () => {
  searchInput.value = getFragmentParameter("search") ?? "";
  renderPage();
  searchInput.scrollIntoView({block: "nearest"});
});
refreshStatus();
