// Draws the worst p99 at each load of a peer comparison as SVG, with one panel per typing scenario.
// Usage: node bench/charts/plot-latency-against-load.js SUMMARY.csv > chart.svg
import { readFileSync } from "node:fs";
import process from "node:process";

const PANEL_WIDTH = 480;
const HEIGHT = 400;
const PLOT = { left: 56, width: 400, top: 36, bottom: 280 };
const MIN_MILLIS = 10;
const MAX_MILLIS = 2000;
const COLORS = ["#c0392b", "#d68910", "#1f6fb2", "#2e8b57", "#6c3483"];
const PANELS = [
  { scenario: "hot-room", title: "typists in one document", maxLoad: 1600, loadStep: 400 },
  { scenario: "many-documents", title: "edits/s over three-person documents", maxLoad: 60_000, loadStep: 10_000 },
];

const [header, ...records] = readFileSync(process.argv[2], "utf8")
  .trim()
  .split("\n")
  .map((line) => line.split(","));
const rows = records.map((cells) => Object.fromEntries(header.map((name, index) => [name, cells[index]])));

/** A latency above the axis, such as that of a missing delivery, is drawn at its top. */
function toY(millis) {
  const share = Math.log(Math.min(millis, MAX_MILLIS) / MIN_MILLIS) / Math.log(MAX_MILLIS / MIN_MILLIS);
  return Math.round(PLOT.bottom - (PLOT.bottom - PLOT.top) * share);
}

function drawPanel({ scenario, title, maxLoad, loadStep }, panelIndex) {
  const toX = (load) => Math.round(PLOT.left + (PLOT.width * load) / maxLoad);
  const elements = [`<text x="${PLOT.left}" y="20" font-weight="bold">Worst p99 in ms, by ${title}</text>`];
  for (const millis of [MIN_MILLIS, 50, 200, 1000, MAX_MILLIS]) {
    const stroke = millis === 200 ? 'stroke="#333" stroke-dasharray="4"' : 'stroke="#ddd"';
    elements.push(
      `<path d="M${PLOT.left} ${toY(millis)}h${PLOT.width}" ${stroke}/>`,
      `<text x="${PLOT.left - 6}" y="${toY(millis) + 4}" text-anchor="end">${millis === MAX_MILLIS ? "≥" : ""}${millis}</text>`,
    );
  }
  for (let load = 0; load <= maxLoad; load += loadStep) {
    elements.push(`<text x="${toX(load)}" y="${PLOT.bottom + 16}" text-anchor="middle">${load}</text>`);
  }
  const scenarioRows = rows
    .filter((row) => row.scenario === scenario)
    .sort((first, second) => first.load - second.load);
  [...new Set(scenarioRows.map((row) => row.product))].forEach((product, index) => {
    const color = COLORS[index % COLORS.length];
    const points = scenarioRows
      .filter((row) => row.product === product)
      .map((row) => [toX(Number(row.load)), toY(Math.max(...row.p99Ms.split(" ").map(Number)))]);
    elements.push(
      `<polyline points="${points.join(" ")}" fill="none" stroke="${color}"/>`,
      ...points.map(([x, y]) => `<circle cx="${x}" cy="${y}" r="4" fill="${color}"/>`),
      `<text x="${PLOT.left}" y="${PLOT.bottom + 42 + 16 * index}" fill="${color}" font-size="11">${product}</text>`,
    );
  });
  return [`<g transform="translate(${panelIndex * PANEL_WIDTH})">`, ...elements, "</g>"];
}

const width = PANEL_WIDTH * PANELS.length;
console.log(
  [
    `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 ${width} ${HEIGHT}" font-family="sans-serif" font-size="12">`,
    `<rect width="${width}" height="${HEIGHT}" fill="white"/>`,
    ...PANELS.flatMap(drawPanel),
    "</svg>",
  ].join("\n"),
);
