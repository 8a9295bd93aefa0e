// Draws the p99 of each second of a `lattice bench --json` report as SVG, with the faults marked.
// Usage: node bench/charts/plot-latency-over-time.js REPORT.json > chart.svg
import { readFileSync } from "node:fs";
import process from "node:process";

const WIDTH = 960;
const HEIGHT = 420;
const PLOT = { left: 64, right: WIDTH - 16, top: 130, bottom: HEIGHT - 44 };
const MIN_MILLIS = 10;
const MAX_MILLIS = 20_000;
const PROMISE_MILLIS = 200;
const COLORS = ["#c0392b", "#1f6fb2", "#2e8b57"];

const report = JSON.parse(readFileSync(process.argv[2], "utf8"));
const secondCount = report.classes[0].seconds.length;

const toX = (second) => Math.round(PLOT.left + ((PLOT.right - PLOT.left) * second) / secondCount);

function toY(millis) {
  const clampedMillis = Math.min(Math.max(millis, MIN_MILLIS), MAX_MILLIS);
  const share = Math.log(clampedMillis / MIN_MILLIS) / Math.log(MAX_MILLIS / MIN_MILLIS);
  return Math.round(PLOT.bottom - (PLOT.bottom - PLOT.top) * share);
}

function drawText(x, y, text, attributes = "") {
  return `<text x="${x}" y="${y}" ${attributes}>${String(text).replaceAll("&", "&amp;").replaceAll("<", "&lt;")}</text>`;
}

function drawAxes() {
  const gridLines = [10, 100, PROMISE_MILLIS, 1000, 10_000].flatMap((millis) => [
    `<path d="M${PLOT.left} ${toY(millis)}H${PLOT.right}" ${millis === PROMISE_MILLIS ? 'stroke="#333" stroke-dasharray="4"' : 'stroke="#ddd"'}/>`,
    drawText(PLOT.left - 6, toY(millis) + 4, millis.toLocaleString("en"), 'text-anchor="end"'),
  ]);
  const ticks = Array.from({ length: Math.ceil(secondCount / 30) }, (_, index) =>
    drawText(toX(index * 30), PLOT.bottom + 16, index * 30, 'text-anchor="middle"'),
  );
  return [
    ...gridLines,
    ...ticks,
    drawText(PLOT.left, HEIGHT - 8, "Keystroke-to-screen p99 in ms, by second of the keystroke"),
  ];
}

function drawFault({ fault }) {
  const x = toX(fault.startSecond);
  const width = Math.max(2, toX(fault.endSecond) - toX(fault.startSecond));
  return [
    `<rect x="${x}" y="${PLOT.top}" width="${width}" height="${PLOT.bottom - PLOT.top}" fill="#f3e3b5"/>`,
    drawText(0, 0, fault.label, `transform="translate(${x + 4} ${PLOT.top - 4}) rotate(-50)"`),
  ];
}

function drawClass({ name, seconds }, index) {
  const color = COLORS[index % COLORS.length];
  const points = seconds.flatMap(({ count, p99Millis }, second) =>
    count > 0 ? [`${toX(second)},${toY(Number(p99Millis))}`] : [],
  );
  return [
    `<polyline points="${points.join(" ")}" fill="none" stroke="${color}"/>`,
    drawText(PLOT.right - 200 + 70 * index, HEIGHT - 8, name, `fill="${color}" font-weight="bold"`),
  ];
}

const elements = [
  `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 ${WIDTH} ${HEIGHT}" font-family="sans-serif" font-size="12">`,
  `<rect width="${WIDTH}" height="${HEIGHT}" fill="white"/>`,
  ...report.faults.flatMap(drawFault),
  ...drawAxes(),
  ...report.classes.flatMap(drawClass),
  "</svg>\n",
];
process.stdout.write(elements.join("\n"));
