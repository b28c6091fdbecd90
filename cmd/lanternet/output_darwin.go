package main

import (
	"context"
	"os"
)

// awaitReader cannot tell here what a pipe or a socket still holds.
func awaitReader(context.Context, *os.File, os.FileMode) error { return nil }
