// The chain: every key is a point, with time to the right and the address space from top to bottom.

import { $, bits, bold, code, html, plural, set, svg } from "./dom.js";

/** The least room that a link takes. A split or a merge needs some to bend in. */
const room = (key) => (key.cause === "split" || key.cause === "merge" ? 56 : 12);
const margin = { left: 10, right: 64, vertical: 12 };
const maxStretch = 3;
const maxEvents = 40;

/** `lanternet up` invents a past for its sections, so that they need not grow from one node. */
const invented = (key, made) => Date.parse(key.birth) <= Date.parse(made);

export function drawChain({ chain, sections, forks, made }) {
  const scroll = $("scroll");
  const following = scroll.scrollLeft + scroll.clientWidth >= scroll.scrollWidth - 8;
  const points = place(chain, scroll.clientWidth - margin.left - margin.right, scroll.clientHeight - 2 * margin.vertical);
  const width = Math.max(scroll.clientWidth, ...[...points.values()].map(({ x }) => Math.floor(x) + margin.right));
  const edge = width - margin.right + 14;
  const parts = [];
  for (const key of chain) {
    for (const from of key.parents.flatMap((id) => points.get(id) ?? [])) parts.push(svg("path", { class: key.cause, "data-invented": invented(key, made), d: bend(from, points.get(key.id)) }));
  }
  for (const { prefix, key } of sections.filter(({ key }) => points.has(key))) {
    const { x, y } = points.get(key);
    parts.push(svg("path", { class: "present", d: `M${x} ${y} H${edge}` }), svg("text", { x: edge + 6, y }, prefix));
  }
  for (const { x, y } of forks.flatMap(({ key }) => points.get(key) ?? [])) {
    parts.push(svg("path", { class: "fork", d: `M${x} ${y} q8 -12 22 -12` }), svg("text", { class: "fork", x: x + 24, y: y - 12 }, "✕ fork"));
  }
  for (const key of chain) {
    const { x, y } = points.get(key.id);
    const look = forks.some((fork) => fork.key === key.id) ? "fork" : (key.cause ?? "change");
    const about = `Key ${key.generation} of section ${key.prefix}: ${plural(key.members, "member")}, ${invented(key, made) ? "invented when the network was made" : `born ${new Date(key.birth).toLocaleString()}`}`;
    parts.push(svg("circle", { class: look, "data-invented": look !== "fork" && invented(key, made), cx: x, cy: y, r: look === "change" || look === "renew" ? 3.5 : 5.5 }, svg("title", {}, about)));
  }
  set($("chain"), { width, height: scroll.clientHeight }).replaceChildren(...parts);
  if (following) scroll.scrollLeft = scroll.scrollWidth;
}

/** Keeps the keys in the order of their births, but not to scale: links come in bursts, and then not for an hour. */
function place(chain, width, height) {
  const points = new Map();
  let latest = 0;
  for (const key of chain) {
    latest = Math.max(latest, ...key.parents.map((id) => (points.has(id) ? points.get(id).x + room(key) : 0)));
    points.set(key.id, { x: latest, prefix: bits(key.prefix) });
  }
  // Each prefix that was never split has a lane, and any other lies midway between those under it.
  const prefixes = [...new Set([...points.values()].map(({ prefix }) => prefix))];
  const lanes = prefixes.filter((prefix) => !prefixes.some((other) => other !== prefix && other.startsWith(prefix))).sort();
  const stretch = Math.min(maxStretch, Math.max(1, width / latest));
  for (const point of points.values()) {
    const under = (lane) => lane.startsWith(point.prefix);
    point.x = margin.left + point.x * stretch;
    point.y = margin.vertical + (height * (lanes.findIndex(under) + lanes.findLastIndex(under) + 1)) / (2 * lanes.length);
  }
  return points;
}

function bend(from, to) {
  const start = Math.max(from.x, to.x - 120);
  const middle = (start + to.x) / 2;
  return `M${from.x} ${from.y} H${start} C${middle} ${from.y} ${middle} ${to.y} ${to.x} ${to.y}`;
}

/** Tells the newest links in words. */
export function drawEvents({ chain, made }) {
  const events = chain.filter((key) => !invented(key, made)).flatMap((key) => {
    const words = tell(key, chain.find(({ id }) => id === key.parents[0]));
    const time = new Date(key.birth).toLocaleTimeString([], { hourCycle: "h23" });
    return words ? html("li", {}, html("i", { class: key.cause }), html("span", {}, ...words), html("time", {}, time)) : [];
  });
  $("uneventful").hidden = events.length > 0;
  $("events").replaceChildren(...events.slice(-maxEvents).reverse());
}

function tell({ cause, prefix, members }, parent) {
  if (!parent) return undefined;
  const halves = (whole) => [code(bits(whole) + "0"), " and ", code(bits(whole) + "1")];
  switch (cause) {
    case "split": // told once, though it makes two keys
      return prefix.endsWith("0") ? [code(parent.prefix), " ", bold("split"), " into ", ...halves(parent.prefix)] : undefined;
    case "merge":
      return [...halves(prefix), " ", bold("merged"), " into ", code(prefix)];
    case "ask":
      return [code(prefix), " asked to merge"];
    case "accept":
      return [code(prefix), " agreed to take its sibling in"];
    case "renew":
      return [code(prefix), " renewed its key"];
    default:
      return [code(prefix), members === parent.members ? " changed its nodes" : ` went from ${parent.members} to ${members} members`];
  }
}
