import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

test("a git URL installs the same package as an archive", async () => {
  const read = async (path: string) => {
    const text = await readFile(new URL(path, import.meta.url), "utf8");
    const { name, version, engines, exports, files, dependencies } = JSON.parse(text.replaceAll("clients/typescript/", ""));
    return { name, version, engines, exports, files, dependencies };
  };
  assert.deepEqual(await read("../../../../package.json"), await read("../../package.json"));
});
