package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

var errCorrupt = errors.New("corrupt")

// Damaged reports whether a store has failed because its files are not as they were written, so that no restart helps.
func Damaged(err error) bool { return errors.Is(err, errCorrupt) || pebble.IsCorruptionError(err) }

// markIncomplete marks an error of opening as damage if it says that a file of the store is missing or cut short.
func markIncomplete(err error) error {
	missing := errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) // the latter is a lost marker
	cut := strings.Contains(err.Error(), "object size mismatch")                         // Pebble gives this no type
	if missing || cut {
		return fmt.Errorf("the store is %w: %w", errCorrupt, err)
	}
	return err
}
