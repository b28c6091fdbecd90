package store

import (
	"fmt"
	"strconv"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/successor"
)

// Version is the disk format. Whoever raises it adds a migration.
const Version = 9

// firstReleased is the oldest disk format that must open.
const firstReleased = 2

// migration rewrites the records that the next format spells otherwise. Its writes are held in memory until all are done.
type migration func(kv.Store)

// migrations are by the format that they start from.
var migrations = map[int]migration{
	// Format 3 adds kinds of outbox that format 2 cannot read, and spells all others as before.
	2: successor.NoteFirstRule,
	3: stream.DropVoidParts,
	4: stream.RebuildPasts,
	// Format 6 adds tallies, and outboxes that end while in doubt.
	5: func(kv.Store) {},
	// Format 7 adds the devices' cursors to inboxes, which space.Open makes from the parts.
	6: func(kv.Store) {},
	// Format 8 also adds lifts to boxes, and a record of reads, which starts empty.
	7: stream.RebuildPasts,
	8: stream.RebuildPasts,
}

// migrationsFrom returns the steps from a store's format to Version.
func migrationsFrom(format string) (steps []migration, err error) {
	from, err := strconv.Atoi(format)
	if err != nil || from > Version {
		return nil, fmt.Errorf("this program is too old for it, so upgrade: it has disk format %s, and this program reads up to %d", format, Version)
	}
	for ; from < Version; from++ {
		step, ok := migrations[from]
		if !ok {
			return nil, fmt.Errorf("it has disk format %s, and this program reads %d to %d; delete it, and the node joins afresh",
				format, firstReleased, Version)
		}
		steps = append(steps, step)
	}
	return steps, nil
}
