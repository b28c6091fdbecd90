package node

import (
	"log/slog"
	"sync/atomic"

	"github.com/lanternet/lanternet/chain"
)

// networkFile keeps the directory's network file, and the one that the API gives out, up to date with the protocol's.
type networkFile struct {
	dir     Dir
	log     *slog.Logger
	current atomic.Pointer[chain.Network]
	written *chain.Network // only the protocol's goroutine uses it
}

func newNetworkFile(dir Dir, network *chain.Network, log *slog.Logger) *networkFile {
	f := &networkFile{dir: dir, log: log}
	f.current.Store(network)
	return f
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
