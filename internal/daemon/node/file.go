package node

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
)

// saveRetry is the time between attempts to write a file.
const saveRetry = 5 * time.Second

// networkFile keeps the directory's network file, and the one that the API gives out, up to date with the protocol's.
type networkFile struct {
	dir     Dir
	log     *slog.Logger
	current atomic.Pointer[chain.Network]
	written *chain.Network   // only the protocol's goroutine uses it
	place   *address.Address // likewise
	failed  time.Time        // when a write last did
}

func newNetworkFile(dir Dir, network *chain.Network, log *slog.Logger) *networkFile {
	f := &networkFile{dir: dir, log: log, place: dir.place()}
	f.current.Store(network)
	return f
}

// keepPlace saves the node's address beside its key, so that it finds its seat again if it loses its store.
func (f *networkFile) keepPlace(place address.Address) {
	if f.place != nil && *f.place == place {
		return
	}
	if f.save(f.dir.placeFile(), []byte(place.String()+"\n")) {
		f.place = new(place)
	}
}

// save reports whether it has written a file. The turns call it again until it has, and wait for no room.
func (f *networkFile) save(path string, data []byte) bool {
	if time.Since(f.failed) < saveRetry {
		return false
	}
	err := ReplaceFile(path, data)
	if err != nil {
		f.failed = time.Now()
		f.log.Warn("cannot save a file yet", "file", path, "err", err)
	}
	return err == nil
}

// keepAttained saves a generation there too, so that a node that was once one of few can tell a store from that time.
func (f *networkFile) keepAttained(generation uint64) error {
	return ReplaceFile(f.dir.attainedFile(), fmt.Appendf(nil, "%d of %s\n", generation, f.current.Load().ID))
}

// update takes the network as a turn has left it. The store has the revisions too, so the node can go on without the file.
func (f *networkFile) update(network *chain.Network) {
	if network == nil || network == f.written {
		return
	}
	if network != f.current.Swap(network) || f.written == nil {
		f.written, _ = f.dir.Network() // a file that cannot be read is written again
	}
	current := f.written != nil && f.written.LatestID() == network.LatestID()
	if current || f.save(f.dir.NetworkFile(), network.File()) {
		f.written = network
	}
}
