package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Fifty nodes may share a small machine, so the store gets about 4 MiB.
const (
	// recentBytes of writes are held in memory before they go to the tables.
	recentBytes = 2 << 20
	// Every few tables, a compaction rewrites all that they overlap, and a busy mailbox's overlap
	// everything. So a store that keeps filling one within spillEvery lets it grow, up to busyBytes.
	// The first burstSpills do not count: a newcomer's sync is not worth the memory.
	spillEvery  = 4 * time.Second
	burstSpills = 16
	busyBytes   = 16 << 20
	// maxRecentBytes may pile up during a burst before a turn waits for the disk.
	maxRecentBytes = busyBytes + 3*recentBytes
	cacheBytes     = 3 << 19
	// memTableBytes is for a table that is never written to.
	memTableBytes = 16 << 10
)

func options(fs vfs.FS, fail func(error)) *pebble.Options {
	compactions := new(scheduler)
	o := &pebble.Options{
		FS: &fatalDirs{fs, logger{fail}}, DisableWAL: true,
		// This format also checksums tables' footers.
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		CacheSize:             cacheBytes,
		MemTableSize:          memTableBytes,
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 48,
		MaxOpenFiles:          256,
		Logger:                logger{fail},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if errors.Is(err, errPutOff) {
					compactions.rest()
				} else {
					fail(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { fail(info.Details) },
		},
	}
	o.Experimental.CompactionScheduler = compactions
	o.Experimental.FileCacheShards = 1
	for i := range o.Levels {
		o.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		// Nearly all bytes are ciphertext, hashes and signatures.
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	o.EnsureDefaults()
	return o
}

// logger turns what Pebble thinks fatal into the store's failure.
type logger struct{ fail func(error) }

func (logger) Infof(string, ...any)  {}
func (logger) Errorf(string, ...any) {}

// Fatalf must not return. It parks its goroutine, so that the node can say why it stops.
func (l logger) Fatalf(format string, args ...any) {
	l.fail(fmt.Errorf(format, args...))
	select {}
}

// fatalDirs makes a failed sync of a directory the store's failure. Pebble would panic.
type fatalDirs struct {
	vfs.FS
	logger logger
}

func (f *fatalDirs) Unwrap() vfs.FS { return f.FS }

func (f *fatalDirs) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fatalDir{dir, f.logger}, nil
}

type fatalDir struct {
	vfs.File
	logger logger
}

func (d fatalDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.logger.Fatalf("%w", err)
	}
	return nil
}
