// Asks for the network's state, has it drawn, and passes on what the user does.

import { drawChain, drawEvents } from "./chain.js";
import { $, allNodes, isDown, nodesOf } from "./dom.js";
import { drawNode, drawPicker, drawSection, drawSummary, drawTrace, Latency } from "./panels.js";
import { Tree } from "./tree.js";

const lookEvery = 700;
const sendEvery = 900;
/** A browser opens only six connections to one host, and messages that wait out an outage must not take them all. */
const maxSending = 3;
/** How long the trace of the user's own message stays, before the steady traffic's replace it. */
const keepTrace = 10_000;
/** How many nodes join, or leave, at a time. */
const joiners = 5;
const leavers = 2;
/** The anchor cannot leave. */
const anchor = 0;

let view;
let chosen = {};
let sending = 0;
/** A button that acts again after each look, until its goal is reached: { button, reached, step, busy }. */
let errand;
let drawnChain;
let traceKeptUntil = 0;

const latency = new Latency();
const tree = new Tree((prefix = chosen.prefix, api) => {
  chosen = { prefix, api };
  draw();
});

async function ask(action, request = {}) {
  const response = await fetch(action, { method: "POST", body: JSON.stringify(request) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function complain(error) {
  Object.assign($("problem"), { hidden: false, textContent: error.message });
  setTimeout(() => ($("problem").hidden = true), 8000);
}

/** The section that now holds the start of a prefix, which may since have split or merged. */
function sectionAt(prefix = "*") {
  const start = prefix.replace("*", "").padEnd(64, "0");
  return view.sections.find((section) => start.startsWith(section.prefix)) ?? view.sections[0];
}

const chosenNode = () => allNodes(view).find(({ api }) => api === chosen.api);

function draw() {
  if (!view?.sections.length) return;
  const section = sectionAt(chosen.prefix);
  drawSummary(view);
  drawSection(view, section);
  drawPicker(section, chosen.api);
  drawNode(chosenNode());
  tree.draw(view, { ...chosen, prefix: section.prefix });
  // Drawing the chain again would close the tooltip that the user is reading.
  const state = JSON.stringify([view.chain, view.forks, view.sections.map(({ key }) => key), $("past").offsetWidth, $("past").offsetHeight]);
  if (state === drawnChain) return;
  drawnChain = state;
  drawChain(view);
  drawEvents(view);
}

async function look() {
  const seen = await ask("look").catch(() => undefined);
  $("offline").hidden = seen !== undefined;
  if (!seen) return;
  view = seen;
  document.body.classList.toggle("read-only", view.read_only);
  Object.assign($("notice"), { hidden: !view.notice, textContent: view.notice });
  draw();
  pursue();
}

async function send(from, to) {
  sending++;
  const trace = await ask("send", { from, to }).finally(() => sending--);
  latency.add(trace);
  tree.fly(trace.path);
  return trace;
}

function sendAnywhere() {
  if (!view?.sections.length || view.read_only || !$("traffic").checked || document.hidden || !$("offline").hidden || sending >= maxSending) return;
  const pick = (sections) => sections[Math.floor(Math.random() * sections.length)];
  const from = pick(view.sections);
  const to = pick(view.sections.filter((section) => section !== from)) ?? from;
  send(from.prefix, to.prefix).then((trace) => Date.now() > traceKeptUntil && drawTrace(trace), complain);
}

function setErrand(next) {
  errand?.button.setAttribute("aria-pressed", false);
  errand = next?.button === errand?.button ? undefined : next;
  errand?.button.setAttribute("aria-pressed", true);
}

async function pursue() {
  const current = errand;
  if (!current || current.busy) return;
  if (current.reached()) return setErrand(undefined);
  current.busy = true;
  await current.step().catch((error) => {
    setErrand(undefined);
    complain(error);
  });
  current.busy = false;
}

async function addNodes() {
  for (let added = 0; added < joiners; added++) await ask("add");
}

// Nobody chooses a node's address, so the only way to a split is to add nodes everywhere.
function grow() {
  const before = view.sections.length;
  return {
    button: $("grow"),
    reached: () => view.sections.length > before,
    async step() {
      if (view.outside.filter(({ stage }) => stage !== "stopped").length < joiners) await addNodes();
    },
  };
}

function shrink() {
  const { prefix } = sectionAt(chosen.prefix);
  return {
    button: $("shrink"),
    reached: () => sectionAt(prefix).prefix !== prefix,
    async step() {
      const section = sectionAt(prefix);
      const surplus = nodesOf(section).length - view.min_seats + 1;
      const able = nodesOf(section).filter((node) => node.id !== anchor && !isDown(node)).map(({ id }) => id);
      const count = Math.min(surplus, leavers + section.reserves.length);
      if (count > 0 && !section.pledged) await ask("leave", able.slice(-count));
    },
  };
}

$("add").onclick = () => addNodes().catch(complain);
$("grow").onclick = () => setErrand(grow());
$("shrink").onclick = () => setErrand(shrink());
$("send").onclick = async () => {
  traceKeptUntil = Infinity;
  $("trace").textContent = "Waiting for the receipt…";
  await send($("from").value, $("to").value).then(drawTrace, complain);
  traceKeptUntil = Date.now() + keepTrace;
};
$("pick").onchange = () => tree.choose(undefined, $("pick").value);
for (const action of ["kill", "restart", "leave"]) $(action).onclick = () => ask(action, [chosenNode().id]).catch(complain);
new ResizeObserver(draw).observe($("sky"));
setInterval(sendAnywhere, sendEvery);

for (;;) {
  if (!document.hidden) await look();
  await new Promise((resolve) => setTimeout(resolve, lookEvery));
}
