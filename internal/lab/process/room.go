package process

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Core is how one of this machine's cores has spent its time since the machine started.
type Core struct {
	Idle   time.Duration
	Stolen time.Duration // it had work, and the hypervisor ran something else
}

// FreeDisk returns the bytes that are left on the disk that holds a directory.
func FreeDisk(dir string) (uint64, error) {
	usage, err := vfs.Default.GetDiskUsage(dir)
	return usage.AvailBytes, err
}

// FreeMemory returns the bytes that this machine can still give to programs, or 0 if it does not say.
func FreeMemory() int64 { return kibibytes("/proc/meminfo", "MemAvailable:") }

// Preallocate sets nothing aside. A node takes 48 MiB in this way against a full disk, and a thousand would fill one.
func (f *file) Preallocate(_, _ int64) error { return nil }

// GiveBack frees the room that was set aside in a node's directory when the lab itself opened the store.
func GiveBack(dir string) error {
	logs, err := filepath.Glob(filepath.Join(dir, "store", "turns-*"))
	for _, name := range logs {
		info, statErr := os.Stat(name)
		if statErr != nil {
			return statErr
		}
		err = errors.Join(err, os.Truncate(name, info.Size()))
	}
	return err
}
