// The figures and words around the pictures.

import { $, allNodes, bits, bold, code, html, isDown, nameOf, nodesOf, plural, svg } from "./dom.js";

/** The width of the latency chart, in messages. */
const remembered = 60;

const duration = (ms) => (ms < 1000 ? `${ms.toFixed(ms < 10 ? 1 : 0)} ms` : `${(ms / 1000).toFixed(1)} s`);

export function drawSummary(view) {
  for (const [noun, { length }] of [["node", allNodes(view).filter((node) => !isDown(node))], ["section", view.sections], ["fork", view.forks]]) {
    $(`${noun}s`).textContent = length;
    $(`${noun}s`).previousElementSibling.textContent = length === 1 ? noun : `${noun}s`;
  }
  $("forks").classList.toggle("bad", view.forks.length > 0);
  const lines = view.forks.map((fork) => `Key ${fork.generation} of section ${fork.prefix} has two successors, and ${plural(fork.culprits, "member")} signed both.`);
  $("evidence").hidden = lines.length === 0;
  $("evidence").textContent = [...lines, '"lanternet chain --evidence DIR" saves the proof.'].join("\n");

  const prefixes = view.sections.map(({ prefix }) => prefix);
  for (const [select, usual] of [[$("from"), prefixes[0]], [$("to"), prefixes.at(-1)]]) {
    if (String([...select.options].map(({ value }) => value)) === String(prefixes)) continue;
    const chosen = prefixes.includes(select.value) ? select.value : usual;
    select.replaceChildren(...prefixes.map((prefix) => new Option(prefix, prefix, false, prefix === chosen)));
  }
}

export function drawSection(view, section) {
  const prefix = bits(section.prefix);
  const up = section.members.filter((node) => !isDown(node)).length;
  const minutes = Math.floor((Date.parse(section.expiry) - Date.now()) / 60_000);
  const life = minutes < 0 ? "has expired" : `is live for ${Math.floor(minutes / 60)} h ${minutes % 60} min more`;
  $("prefix").textContent = section.prefix;
  $("about").replaceChildren(
    bold(`${up} of ${plural(section.members.length, "member")}`), ` are up, and ${section.quorum} make a quorum. Key ${section.generation} ${life}. `,
    `It splits when both halves have ${view.split_seats} nodes`, prefix ? `, and merges below ${view.min_seats} in all.` : ".",
  );
  const bit = ({ address }) => BigInt(`0x${address}`).toString(2).padStart(256, "0")[prefix.length];
  $("halves").replaceChildren(
    ...["0", "1"].flatMap((half) => {
      const count = nodesOf(section).filter((node) => bit(node) === half).length;
      return [code(prefix + half), html("progress", { value: count, max: view.split_seats }), html("span", {}, plural(count, "node"))];
    }),
  );
  $("shrink").disabled = prefix === "";
}

/** Lists a section's nodes, since their lights are too small for a finger. */
export function drawPicker(section, chosen) {
  const options = [new Option("Choose a node", ""), ...nodesOf(section).toSorted((a, b) => a.id - b.id).map((node) => new Option(nameOf(node), node.api))];
  const values = (list) => String([...list].map(({ value }) => value));
  if (values($("pick").options) !== values(options)) $("pick").replaceChildren(...options);
  const value = options.some(({ value }) => value === chosen) ? chosen : "";
  if ($("pick").value !== value) $("pick").value = value;
}

export function drawNode(node) {
  $("node-actions").hidden = !node;
  if (!node) return $("node").replaceChildren("Click a lantern to see its section, or a light to see its node.");
  const state = isDown(node) ? `is ${node.stage}` : `(${node.stage}) holds ${plural(node.held, "message")} without a receipt`;
  $("node").replaceChildren(bold(nameOf(node)), ` at ${node.api} ${state}.`);
  $("kill").disabled = $("leave").disabled = node.stage === "stopped";
  $("restart").disabled = node.stage !== "stopped";
}

export class Latency {
  #traces = [];
  #count = 0;

  add(trace) {
    this.#traces = [...this.#traces, trace].slice(-remembered);
    const times = this.#traces.map(({ delivered }) => delivered).sort((a, b) => a - b);
    const median = times[Math.floor(times.length / 2)];
    $("median").textContent = duration(median);
    $("slowest").textContent = duration(times.at(-1));
    $("receipts").textContent = ++this.#count;

    // One message that waited out an outage would flatten all the others, so bars may run off the top.
    const scale = 56 / Math.min(times.at(-1), 5 * median);
    const bar = (look, at, ms) => svg("rect", { class: look, x: 300 - 5 * (this.#traces.length - at), y: 56 - ms * scale, width: 3.5, height: ms * scale });
    $("latency").replaceChildren(
      ...this.#traces.map(({ delivered }, at) => svg("g", {}, bar("mail", at, delivered), svg("title", {}, duration(delivered)))),
    );
  }
}

export function drawTrace({ path, delivered, section, signers, members, links }) {
  $("trace").replaceChildren(
    ...path.flatMap(({ prefix }, at) => [at > 0 ? " → " : "", code(prefix)]), " in ", bold(duration(delivered)), html("br", {}),
    `Receipt verified: ${signers} of the ${members} members of `, code(section), ` signed it, and it needed ${links ? plural(links, "new link") : "no new links"}.`,
  );
}
