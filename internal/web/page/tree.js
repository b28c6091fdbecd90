// The prefix tree. Each section hangs from it as a lantern, whose lights are its nodes.

import { $, bits, isDown, moveTo, nameOf, plural, reconcile, set, svg } from "./dom.js";

/** Reserves make further rings around the members, with this many to a ring. */
const ring = 30;
const hopMilliseconds = 650;
const calm = matchMedia("(prefers-reduced-motion: reduce)");

export class Tree {
  #lanterns = [];
  #dots = new Map();

  /** Choose is called with the prefix of a section, and perhaps the API of a node, that was clicked. */
  constructor(choose) {
    this.choose = choose;
  }

  draw(view, chosen) {
    const { width, height } = $("tree").getBoundingClientRect();
    const [before, places] = [this.#dots, this.#places()];
    this.#lanterns = hang(view.sections, width, height);
    this.#dots = new Map([...this.#lanterns.flatMap(lights), ...queue(view.outside, width)].map((dot) => [dot.node.api, dot]));
    // The paths being replayed would end in mid-air.
    if (this.#places() !== places) $("flights").replaceChildren();

    $("outside").textContent = view.outside.length > 0 ? "in no section" : "";
    reconcile($("branches"), branches(this.#lanterns), newBranch, drawBranch);
    reconcile(
      $("lanterns"),
      new Map(this.#lanterns.map((lantern) => [lantern.section.prefix, lantern])),
      ({ section }) => newLantern(() => this.choose(section.prefix)),
      (element, lantern) => drawLantern(element, lantern, lantern.section.prefix === chosen.prefix),
    );
    reconcile(
      $("dots"),
      this.#dots,
      ({ node }) => Object.assign(svg("circle", {}, svg("title", {})), { onclick: () => this.choose(this.#dots.get(node.api).prefix, node.api) }),
      (element, dot) => drawDot(element, dot, dot.node.api === chosen.api, before.get(dot.node.api)),
    );
  }

  #places() {
    return String(this.#lanterns.map(({ x, y }) => [x, y]));
  }

  /** Replays a message's path, through the very nodes that its receipt names. */
  async fly(path) {
    const dots = [...this.#dots.values()];
    const stops = path.flatMap((hop) => dots.find(({ node }) => node.key === hop.node) ?? []);
    if (stops.length === 0 || document.hidden) return;
    const floor = $("tree").getBoundingClientRect().height - 48;
    const flight = $("flights").appendChild(svg("g", {}, svg("circle", { class: "stop", cx: stops[0].x, cy: stops[0].y, r: stops[0].r + 4 })));
    const timing = { duration: calm.matches ? 0 : hopMilliseconds, easing: "ease-in-out", fill: "forwards" };
    for (const [at, to] of stops.slice(1).entries()) {
      const d = swag(stops[at], to, floor);
      const [line, spark] = [svg("path", { d, pathLength: 1, "stroke-dasharray": 1 }), svg("circle", { class: "spark", r: 3.5 })];
      spark.style.offsetPath = `path("${d}")`;
      flight.append(line, spark);
      spark.animate({ offsetDistance: ["0%", "100%"] }, timing);
      await line.animate({ strokeDashoffset: [1, 0] }, timing).finished;
      spark.replaceWith(svg("circle", { class: "stop", cx: to.x, cy: to.y, r: to.r + 4 }));
    }
    await flight.animate({ opacity: [1, 0] }, 1800).finished;
    flight.remove();
  }
}

/** Places the sections from left to right. When they would be small, every other one hangs lower. */
function hang(sections, width, height) {
  const pitch = (width - 48) / (sections.length + 0.2);
  const staggered = pitch < 150;
  const r = Math.min(height * (staggered ? 0.105 : 0.16), pitch * (staggered ? 0.52 : 0.32));
  return sections.map((section, at) => ({
    section, r,
    x: width / 2 + (at - (sections.length - 1) / 2) * pitch,
    y: height * (staggered ? [0.45, 0.7][at % 2] : 0.54),
  }));
}

/** Members are in the order of their addresses, so those of the two halves of a split are on the left and the right. */
function lights({ section, x, y, r }) {
  const size = Math.max(2, r * 0.062);
  const around = (node, turn, radius, role) => ({
    node, role, prefix: section.prefix, r: role === "member" ? size : size * 0.75,
    x: x - radius * Math.sin(2 * Math.PI * turn), y: y - radius * Math.cos(2 * Math.PI * turn),
  });
  const members = section.members.toSorted((a, b) => (a.address < b.address ? -1 : 1));
  return [
    ...members.map((node, at) => around(node, (at + 0.5) / members.length, r, "member")),
    ...section.reserves.map((node, at) => around(node, (at + 0.5) / ring, r + size * 3 * (1 + Math.floor(at / ring)), "reserve")),
  ];
}

/** Nodes that no section lists wait in the corner. */
function queue(nodes, width) {
  const perRow = Math.floor(width / 64);
  return nodes.map((node, at) => ({ node, role: "moving", r: 4, x: 28 + 14 * (at % perRow), y: 28 + 14 * Math.floor(at / perRow) }));
}

/** Returns, for each prefix of the tree, where it is and what it hangs from. */
function branches(lanterns) {
  const depth = Math.max(1, ...lanterns.map(({ section }) => bits(section.prefix).length));
  const step = (Math.min(...lanterns.map(({ y, r }) => y - r)) - 52) / depth;
  const found = new Map();
  const grow = (prefix, below) => {
    const leaf = below.find(({ section }) => bits(section.prefix) === prefix);
    const branch = { prefix, x: leaf?.x, y: 26 + prefix.length * step, end: leaf && leaf.y - leaf.r * 0.84 };
    if (!leaf) {
      const twigs = ["0", "1"].flatMap((bit) => {
        const under = below.filter(({ section }) => section.prefix.startsWith(prefix + bit));
        return under.length > 0 ? grow(prefix + bit, under) : [];
      });
      branch.x = (twigs[0].x + twigs.at(-1).x) / 2;
      for (const twig of twigs) twig.parent = branch;
    }
    found.set(prefix || "*", branch);
    return branch;
  };
  if (lanterns.length > 0) grow("", lanterns);
  return found;
}

const newBranch = () => svg("g", {}, svg("path", {}), svg("g", { class: "glides" }, svg("circle", { r: 9 }), svg("text", {})));

function drawBranch({ children: [line, knot] }, { prefix, x, y, end = y, parent }) {
  const from = parent ?? { x, y: 0 };
  const bend = (from.y + y) / 2;
  const start = parent ? from.y + 9 : 0;
  set(line, { d: `M${from.x} ${start} C${from.x} ${bend + 8} ${x} ${bend - 8} ${x} ${y - 9} L${x} ${end}` });
  moveTo(knot, { x, y });
  knot.lastChild.textContent = prefix.at(-1) ?? "*";
}

function newLantern(choose) {
  const parts = [svg("circle", { class: "paper" }), svg("circle", { class: "halo" }), ...["name", "count", "state"].map((name) => svg("text", { class: name }))];
  return Object.assign(svg("g", { tabindex: 0, role: "button" }, ...parts), { onclick: choose, onkeydown: ({ key }) => key === "Enter" && choose() });
}

function drawLantern(element, { section, x, y, r }, chosen) {
  const [paper, halo, name, count, state] = element.children;
  const stalled = section.members.filter((node) => !isDown(node)).length < section.quorum;
  const overloaded = 2 * section.members.filter((node) => node.overloaded).length > section.members.length;
  const waiting = Math.max(0, ...section.members.filter((node) => node.late).map((node) => node.held));
  const states = [stalled && "no quorum", overloaded && "overloaded", waiting > 0 && `${waiting} waiting`, section.pledged && "pledged to merge"];
  const roomy = r >= 52;
  const classes = ["lantern glides", chosen && "chosen", section.pledged && "pledged", stalled && "stalled", (overloaded || waiting > 0) && "strained"];
  set(element, { class: classes.filter(Boolean).join(" "), "aria-label": `Section ${section.prefix}` });
  moveTo(element, { x, y });
  set(halo, { r: r * 1.9 });
  set(paper, { r: r * 0.84 });
  set(name, { y: roomy ? -r * 0.13 : 0 }).textContent = section.prefix;
  name.style.fontSize = `${Math.max(11, r * 0.33)}px`;
  set(count, { y: r * 0.26 }).textContent = roomy ? plural(section.members.length, "member") : "";
  set(state, { y: r * 1.25 + 12 }).textContent = states.filter(Boolean).join(", ");
}

function drawDot(element, { node, role, x, y, r }, chosen, before) {
  const look = isDown(node) ? "down" : ["member", "reserve", "sealed"].includes(node.stage) ? role : "moving";
  set(element, { r, class: `dot glides ${look}${chosen ? " chosen" : ""}` });
  moveTo(element, { x, y });
  element.firstChild.textContent = `${nameOf(node)}: ${node.stage}`;
  // A light flares when its node records mail, whoever sent it.
  if (before && node.recorded > before.node.recorded && !calm.matches) element.animate({ color: "#fffbe8", offset: 0.2 }, 900);
}

/** A curve that sags between two points, as a string would. */
function swag(from, to, floor) {
  const low = Math.max(from.y, to.y);
  const span = Math.abs(to.x - from.x);
  const sag = low + (floor - low) * Math.min(1.3, 0.6 + span / 900);
  const lean = (to.x - from.x) * 0.12;
  return `M${from.x} ${from.y} C${from.x + lean} ${sag} ${to.x - lean} ${sag} ${to.x} ${to.y}`;
}
