/** Returns a function that remembers its results for the latest so many arguments. */
export function remembering<T>(count: number, work: (argument: string) => T): (argument: string) => T {
  const results = new Map<string, T>();
  return (argument) => {
    const result = results.has(argument) ? results.get(argument)! : work(argument);
    results.delete(argument);
    results.set(argument, result);
    if (results.size > count) results.delete(results.keys().next().value!);
    return result;
  };
}
