package bench

// LeastDisk lets a test fill any disk.
var LeastDisk = &leastDisk
