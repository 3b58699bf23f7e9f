// A small chart of one value over time.

import {createElement, formatTime} from "./dom.js";

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @returns {SVGElement}
 */
function createShape(tag, attributes) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  return shape;
}

/**
 * @param {string} title
 * @param {string} currentText
 * @param {[seconds: number, value: number][]} points At least one, oldest first, in Unix time.
 * @param {{maximum: number, limit?: number}} scale The chart grows past maximum if a value does. limit is drawn as a line.
 * @returns {HTMLElement}
 */
export function createChart(title, currentText, points, {maximum, limit}) {
  const startTime = points[0][0];
  const duration = points[points.length - 1][0] - startTime;
  const top = Math.max(maximum, ...points.map(([, value]) => value));
  /** @type {(value: number) => number} */
  const getY = (value) => 100 - 96 * value / top;
  const path = duration === 0
    ? `0,${getY(points[0][1])} 100,${getY(points[0][1])}`
    : points.map(([time, value]) => `${100 * (time - startTime) / duration},${getY(value)}`).join(" ");
  const plot = createShape("svg", {viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": `${title} over time`});
  plot.append(createShape("polygon", {points: `0,100 ${path} 100,100`}), createShape("polyline", {points: path}));
  if (limit !== undefined) plot.append(createShape("line", {x1: 0, x2: 100, y1: getY(limit), y2: getY(limit)}));
  return createElement("figure", {},
    createElement("figcaption", {}, title, createElement("strong", {}, currentText)),
    plot,
    createElement("div", {className: "axis"}, formatTime(1000 * startTime), createElement("span", {}, formatTime(1000 * (startTime + duration)))));
}
