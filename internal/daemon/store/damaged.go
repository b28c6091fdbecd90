package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

var errCorrupt = errors.New("corrupt")

// Damaged reports whether a store has failed because its files are not as they were written, so that no restart helps.
func Damaged(err error) bool { return errors.Is(err, errCorrupt) || pebble.IsCorruptionError(err) }
