// The figures and notices of one run.

import {createElement, createMemberLink, setContent} from "./dom.js";
import {formatCount, formatDuration, formatOffset, formatRate, formatSize, formatTime} from "./format.js";

const BUFFER_WARNING_USAGE = 0.5;

const getBufferUsage = status => status.buffer ? status.buffer.used_bytes / status.buffer.total_bytes : 0;

function renderLimit(status) {
  const isSent = status.kind === "dataset" && status.sent_offset >= status.bytes && status.limit.cause !== "majority";
  const member = isSent ? status.slowest[0] : status.limit.member;
  setContent("limit", isSent ? "pending confirmations" : status.limit.description);
  setContent("limit-detail", ...(member ? ["at ", createMemberLink(member)] : []));
}

function renderProgress(status) {
  const {data_bytes_sent: sentSize, reused_bytes: reusedSize} = status.counters;
  const size = formatSize(status.bytes);
  setContent("progress",
             status.kind === "stream" ? `${size} spooled` : `${formatOffset(status.sent_offset, status)} of ${size}`);
  setContent("progress-detail", `${formatSize(sentSize)} sent${reusedSize ? `, ${formatSize(reusedSize)} reused` : ""}`,
             `; ${formatOffset(status.confirmed_offset, status)} confirmed by all`);
}

export function renderSummary(status) {
  renderProgress(status);
  renderLimit(status);
  setContent("rate", formatRate(status.sent_rate_bps));
  setContent("rate-detail", `${formatDuration(status.elapsed_s)} elapsed`,
             status.remaining_s ? `, ${formatDuration(Math.ceil(status.remaining_s))} remaining` : "");
  const counts = {joined: status.joined_count, complete: status.complete_count};
  const [main, other] = status.finished_at ? ["complete", "joined"] : ["joined", "complete"];
  setContent("members", `${formatCount(counts[main])} of ${formatCount(status.member_count)} ${main}`);
  setContent("members-detail", `${formatCount(counts[other])} ${other}, ${formatCount(status.ejected_count)} ejected`);
  if (!status.buffer) return;
  setContent("buffer", `${formatSize(status.buffer.used_bytes)} of ${formatSize(status.buffer.total_bytes)}`);
  document.getElementById("buffer-meter").value = getBufferUsage(status);
}

export const createNotice = (className, title, ...details) =>
  createElement("p", {className}, createElement("b", {}, title), " ", ...details);

function describeVerdict(status, verdict) {
  const members = `${formatCount(status.complete_count)} of ${formatCount(status.member_count)} members`;
  const failures = {send: "Failed", rollback: "Rollback failed", revoke: "Revoke failed", retire: "Retire failed"};
  if (status.state === "failed") return `${failures[status.operation]}${status.error ? `: ${status.error}` : ""}.`;
  const ejections = status.ejected_count ? `; ${formatCount(status.ejected_count)} ejected` : "";
  const outcomes = {send: "Delivered to", rollback: "Restored on", revoke: "Revoked on", retire: "Retired on"};
  const others = verdict?.not_selected_count ? `; ${formatCount(verdict.not_selected_count)} not selected` : "";
  return `${outcomes[status.operation]} ${members}${ejections}${others}.`;
}

function createBufferNotice(status) {
  const usage = getBufferUsage(status);
  const areSpoolsFull = status.limit.cause === "spool_window";
  if (usage < BUFFER_WARNING_USAGE && !areSpoolsFull) return null;
  const title = areSpoolsFull ? "The members' spools are full." : `The buffer is ${Math.floor(usage * 100)}% full.`;
  const slowest = status.slowest.length ? [" The furthest behind is ", createMemberLink(status.slowest[0]), "."] : [];
  const consequence = "A full buffer blocks the producer, and members that keep it full are ejected.";
  return createNotice("degraded", title, consequence, ...slowest);
}

/** Returns the verdict, or a warning, or null. Only a monitor has `verdict`, the latest stored one. */
export function createRunNotice(status, verdict) {
  switch (status.state) {
    case "sending":
      return createBufferNotice(status);
    case "interrupted":
      return createNotice(status.state, "Interrupted.", "The sender stopped without a verdict. It can be resumed.");
    case "superseded":
      return createNotice(status.state, "Superseded.", "The members follow a later run of another sender.");
    case "unresponsive":
      return createNotice(status.state, "The sender does not answer.", "Its process is paused or overloaded.");
    default:
      return createNotice(status.state, describeVerdict(status, verdict),
                          `The run took ${formatDuration(status.elapsed_s)}`,
                          status.finished_at ? ` and ended at ${formatTime(status.finished_at)}.` : ".");
  }
}
