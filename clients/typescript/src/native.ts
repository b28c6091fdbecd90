/** Node's cryptography, if this is Node. Unlike WebCrypto it is synchronous, so the verifier can use it. */
export const native = globalThis.process?.getBuiltinModule?.("node:crypto") as typeof import("node:crypto") | undefined;
