package node

import (
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
)

// networkFile keeps the directory's network file, and the one that the API gives out, up to date with the protocol's.
type networkFile struct {
	dir     Dir
	log     *slog.Logger
	current atomic.Pointer[chain.Network]
	written *chain.Network   // only the protocol's goroutine uses it
	place   *address.Address // likewise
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
	f.place = new(place)
	if err := ReplaceFile(f.dir.placeFile(), []byte(place.String()+"\n")); err != nil {
		f.log.Warn("cannot save the node's address", "err", err)
	}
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
	f.written = network
	f.current.Store(network)
	if saved, err := f.dir.Network(); err == nil && saved.LatestID() == network.LatestID() {
		return
	}
	if err := ReplaceFile(f.dir.NetworkFile(), network.File()); err != nil {
		f.log.Warn("cannot save the revised network file", "err", err)
	}
}
