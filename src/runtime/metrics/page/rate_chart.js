import {createElement, setContent} from "./dom.js";
import {formatDuration, formatRate} from "./format.js";

const MAX_POINT_COUNT = 1800;

/** The sending rate in successive statuses of one run. */
export class RateChart {
  #points = [];
  #previousStatus = null;

  /** Discards the history if `status` is from another run. */
  addStatus(status) {
    const previous = this.#previousStatus;
    const isSameTransfer = ["kind", "name", "version"].every(field => status[field] === previous?.[field]);
    if (!isSameTransfer) this.#points = [];
    if (status.state !== "sending") return;
    if (status.elapsed_s < previous?.elapsed_s) this.#points = [];
    this.#previousStatus = status;
    this.#points.push({time: status.elapsed_s, rate: status.sent_rate_bps});
    if (this.#points.length > MAX_POINT_COUNT) this.#points.shift();
  }

  hasPoints() {
    return this.#points.length > 0;
  }

  /** Requires hasPoints(). */
  renderChart() {
    const points = this.#points;
    const startTime = points[0].time;
    const duration = Math.max(this.#previousStatus.elapsed_s - startTime, 1);
    const peakRate = Math.max(1e6, ...points.map(point => point.rate));
    const step = 10 ** Math.floor(Math.log10(peakRate)) / 2;
    const maxRate = Math.ceil(peakRate * 1.05 / step) * step;
    const coordinates = points.map(point => `${(point.time - startTime) / duration},${1 - point.rate / maxRate}`);
    document.getElementById("rate-line").setAttribute("points", coordinates.join(" "));
    const outline = points.length > 1 ? ["0,1", ...coordinates, "1,1"] : [];
    document.getElementById("rate-area").setAttribute("points", outline.join(" "));
    const createLabel = text => createElement("span", {}, text);
    setContent("rate-axis", ...[1, 0.5, 0].map(share => createLabel(formatRate(maxRate * share))));
    setContent("time-axis", ...[0, 0.5, 1].map(share => createLabel(formatDuration(startTime + duration * share))));
  }
}
