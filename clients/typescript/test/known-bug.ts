import assert from "node:assert/strict";
import type { TestContext } from "node:test";

/**
 * Takes the place of the one check that an open bug breaks. The failure is what that check found, and must match the symptom.
 * So the test fails once the bug has gone, and also if something else goes wrong.
 */
export function knownBug(t: TestContext, id: string, symptom: RegExp, failure: string | undefined): void {
  assert.ok(failure !== undefined, `known bug ${id} no longer shows: make this an ordinary check, and take the bug out of journal/bugs/README.md`);
  assert.match(failure, symptom, `this is not known bug ${id}, which shows as ${symptom}: ${failure}`);
  t.diagnostic(`known bug: ${id}: ${failure}`);
}
