// What a verifier remembers. The rules by which it changes are in verifier.ts.

import { children, firstKey, type Fork, type Link, linkDigest, merged, type NamedKey, type Ref, type Step } from "./chain.js";
import type { Network } from "./network.js";
import { overlap } from "./prefix.js";
import type { Hex } from "./wire.js";

/** Candidates cost their maker nothing, so only this many links, keys and confirmations are kept. */
const maxCandidates = 16384;

/** Halves of a merge pair up each with each, so a new one meets only this many of the latest. */
const maxPairings = 8;

export class Graph {
  /** Accepted keys, by ID. */
  keys = new Map<Hex, NamedKey>();
  /** Accepted links in the order of their acceptance, by the ID of their parent. */
  steps = new Map<Hex, Step>();
  /** The newest accepted keys, which cover the address space once, in the order of their prefixes. */
  heads: NamedKey[] = [];
  /** Links that are valid but not accepted, by digest, the least lately seen first. */
  candidates = new Map<Hex, Step>();
  /** The keys that candidates make, by ID. */
  candidateKeys = new Map<Hex, NamedKey>();
  /** The IDs of the candidate keys at which a page of proof ended. */
  tips = new Set<Hex>();
  /** What trails and checkpoints have named, until the links come. */
  confirmed = new Map<Hex, Ref>();
  /** One piece of evidence for each accepted key that has two successors. */
  forks = new Map<Hex, Fork>();
  /** How many confirmed keys have been refused, because they descend from the rival of an accepted link. */
  refused = 0;

  constructor(readonly network: Network) {
    this.acceptKey(firstKey(network));
  }

  /** A copy on which to try a proof, so that an invalid one changes nothing. */
  draft(): Graph {
    const copy = (part: unknown) => (part instanceof Map ? new Map(part) : part instanceof Set ? new Set(part) : part);
    return Object.assign(Object.create(Graph.prototype), Object.fromEntries(Object.entries(this).map(([name, part]) => [name, copy(part)])));
  }

  /** An accepted or candidate key. */
  key(id: Hex): NamedKey | undefined {
    return this.keys.get(id) ?? this.candidateKeys.get(id);
  }

  /** The digests of the candidates from a key. */
  candidatesFrom(id: Hex): Hex[] {
    return [...this.candidates].filter(([, step]) => step.link.statement.parent === id).map(([digest]) => digest);
  }

  isAccepted(link: Link): boolean {
    const step = this.steps.get(link.statement.parent);
    return step !== undefined && linkDigest(this.network, step.link) === linkDigest(this.network, link);
  }

  /** Keeps a valid link as a candidate, and returns the keys that it makes. */
  propose(step: Step): NamedKey[] {
    const made = this.keysMadeBy(step, [...this.steps.values(), ...this.candidates.values()]);
    refresh(this.candidates, linkDigest(this.network, step.link), step);
    for (const key of made) refresh(this.candidateKeys, key.id, key);
    return made;
  }

  confirm(ref: Ref): void {
    refresh(this.confirmed, ref.id, ref);
  }

  /** Accepts a link from an accepted key, and the keys that it makes. */
  accept(step: Step): void {
    const made = this.keysMadeBy(step, [...this.steps.values()]);
    this.candidates.delete(linkDigest(this.network, step.link));
    this.steps.set(step.link.statement.parent, step);
    for (const key of made) this.acceptKey(key);
  }

  /**
   * The candidates that a key descends from, parents first, or undefined if
   * one of them has been forgotten.
   */
  ancestry(key: NamedKey): Step[] | undefined {
    const steps = new Set<Step>();
    const keys = new Set([key]);
    for (const { id, origins } of keys) {
      if (this.keys.has(id)) continue;
      for (const origin of origins) {
        const step = this.candidates.get(origin) ?? this.acceptedHalf(origin);
        const parent = step && this.key(step.link.statement.parent);
        if (!parent) return undefined;
        if (this.candidates.has(origin)) steps.add(step);
        keys.add(parent);
      }
    }
    return [...steps].sort((a, b) => Number(a.parent.generation - b.parent.generation));
  }

  // A merged key is the only candidate key that can have an accepted origin.
  private acceptedHalf(digest: Hex): Step | undefined {
    return [...this.steps.values()].find(({ link }) => link.statement.half && linkDigest(this.network, link) === digest);
  }

  private keysMadeBy(step: Step, others: Step[]): NamedKey[] {
    const half = step.link.statement.half;
    if (!half) return children(this.network, step.parent, step.link);
    return others
      .filter(({ parent, link }) => link.statement.half && parent.prefix !== step.parent.prefix && [half.pledge0, half.pledge1].includes(parent.pledge!.digest))
      .slice(-maxPairings)
      .flatMap((other) => merged(this.network, step, other) ?? []);
  }

  private acceptKey(key: NamedKey): void {
    this.keys.set(key.id, key);
    for (const pending of [this.candidateKeys, this.tips, this.confirmed]) pending.delete(key.id);
    this.heads = [...this.heads.filter((head) => !overlap(head.prefix, key.prefix)), key].sort((a, b) => (a.prefix < b.prefix ? -1 : 1));
  }
}

/** Makes an entry the newest, and forgets the oldest if there are too many. */
function refresh<T>(entries: Map<Hex, T>, id: Hex, value: T): void {
  entries.delete(id);
  entries.set(id, value);
  if (entries.size > maxCandidates) entries.delete(entries.keys().next().value!);
}
