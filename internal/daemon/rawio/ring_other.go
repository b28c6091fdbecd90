//go:build !linux

package rawio

import "errors"

// Ring is only on Linux.
type Ring struct{}

// NewRing fails.
func NewRing() (*Ring, error) { return nil, errors.ErrUnsupported }

// WriteSyncedAt fails.
func (*Ring) WriteSyncedAt(uintptr, []byte, int64) (int, error) { return 0, errors.ErrUnsupported }

// Close does nothing.
func (*Ring) Close() error { return nil }
