package stream

// NetworkForTests serves the benchmarks, which use package store, and so lie outside this one.
var NetworkForTests = network
