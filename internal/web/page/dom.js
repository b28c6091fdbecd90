// The little that the page needs in place of a framework. Nothing here parses HTML, so no node's words can become markup.

export const $ = (id) => document.getElementById(id);

export function set(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

function fill(element, attributes, children) {
  set(element, attributes).append(...children);
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) => fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const code = (text) => html("code", {}, text);
export const bold = (text) => html("b", {}, text);

/** Gives a parent one child for each entry of a Map. A child that stays is the same element, so it can glide. */
export function reconcile(parent, entries, make, update) {
  const old = new Map([...parent.children].map((child) => [child.dataset.key, child]));
  for (const [key, entry] of entries) {
    const child = old.get(key) ?? set(make(entry), { "data-key": key });
    update(child, entry);
    if (!old.delete(key)) parent.append(child);
  }
  for (const child of old.values()) child.remove();
}

export function moveTo(element, { x, y }) {
  element.style.transform = `translate(${x}px, ${y}px)`;
}

export const plural = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

/** A prefix as its bits: the empty one is written "*". */
export const bits = (prefix) => prefix.replace("*", "");

export const nodesOf = (section) => [...section.members, ...section.reserves];
export const allNodes = (view) => [...view.sections.flatMap(nodesOf), ...view.outside];
/** A local network numbers its nodes. Any other is known by its key. */
export const nameOf = ({ id, key }) => `Node ${id < 0 ? key.slice(0, 8) : id}`;
export const isDown = (node) => node.stage === "stopped" || node.stage === "silent";
