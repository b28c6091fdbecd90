const maxKnown = 1024;
const known = new Map<string, boolean>();

/** Whether this machine's latest call to a node got any answer, by URL. */
export const reached: ReadonlyMap<string, boolean> = known;

/** Notes what comes of a fetch. That fails with a TypeError if the network does. */
export async function noting(url: string, fetching: Promise<Response>): Promise<Response> {
  const note = (answered: boolean) => {
    known.delete(url);
    known.set(url, answered);
    if (known.size > maxKnown) known.delete(known.keys().next().value!);
  };
  try {
    const response = await fetching;
    note(true);
    return response;
  } catch (error) {
    if (error instanceof TypeError) note(false);
    throw error;
  }
}
