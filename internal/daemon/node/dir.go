package node

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/textfile"
	"github.com/lanternet/lanternet/quorum"
)

// Dir is a node's data directory:
//
//	node.key        its private key, readable by its owner alone
//	anchor.key      likewise the key with which it signs checkpoints, if it is an anchor
//	network.json    the network that it belongs to, with each revision as it comes
//	endpoint.toml   where it was last told that it is
//	address         where a section last listed it, which outlasts a lost store
//	departure       what keeps it from leaving, or that it has left
//	lanternet.toml  settings, if the operator wants any
//	reserve/        empty files that hold room for when the disk is full
//	store/          everything else, locked while the node runs
type Dir string

// KeyFile is where the private key is kept.
func (d Dir) KeyFile() string { return filepath.Join(string(d), "node.key") }

// AnchorFile is where an anchor's signing key is kept.
func (d Dir) AnchorFile() string { return filepath.Join(string(d), "anchor.key") }

// NetworkFile is where the network file is kept.
func (d Dir) NetworkFile() string { return filepath.Join(string(d), "network.json") }

// SettingsFile is where settings are kept, if there are any.
func (d Dir) SettingsFile() string { return filepath.Join(string(d), "lanternet.toml") }

// EndpointFile is where the endpoint and the API's URL are kept, once they have been given as flags. The settings override it.
func (d Dir) EndpointFile() string { return filepath.Join(string(d), "endpoint.toml") }

func (d Dir) placeFile() string { return filepath.Join(string(d), "address") }

// place returns the address at which the node was last listed, or nil.
func (d Dir) place() *address.Address {
	place := new(address.Address)
	if text, err := os.ReadFile(d.placeFile()); err != nil || place.UnmarshalText(bytes.TrimSpace(text)) != nil {
		return nil
	}
	return place
}

func (d Dir) attainedFile() string { return filepath.Join(string(d), "generation") }

// attained returns a generation that the node has reached in a network, or nil if it has never been one of few there.
func (d Dir) attained(network *chain.Network) *uint64 {
	text, _ := os.ReadFile(d.attainedFile())
	generation := new(uint64)
	if _, err := fmt.Sscanf(string(text), "%d of "+network.ID.String(), generation); err != nil {
		return nil
	}
	return generation
}

func (d Dir) store() string { return filepath.Join(string(d), "store") }

func (d Dir) reserve() string { return filepath.Join(string(d), "reserve") }

// Identity returns the node's key, and makes one if there is none.
func (d Dir) Identity() (*quorum.Secret, error) { return EnsureKey(d.KeyFile()) }

// EnsureKey reads a key file, and makes it if there is none.
func EnsureKey(path string) (*quorum.Secret, error) { return ensureKey(path, inherit) }

// EnsureOfflineKey is EnsureKey for a key that stays its maker's, even if root makes it in another user's directory.
func EnsureOfflineKey(path string) (*quorum.Secret, error) {
	return ensureKey(path, func(*os.File) error { return nil })
}

func ensureKey(path string, prepare func(draft *os.File) error) (*quorum.Secret, error) {
	secret, err := ReadKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return secret, err
	}
	secret = quorum.GenerateSecret()
	return secret, writeKey(path, secret, prepare)
}

// SaveIdentity writes the node's key. It never replaces one.
func (d Dir) SaveIdentity(secret *quorum.Secret) error { return WriteKey(d.KeyFile(), secret) }

// WriteKey writes a key file that only its owner can read. It never replaces one.
func WriteKey(path string, secret *quorum.Secret) error { return writeKey(path, secret, inherit) }

func writeKey(path string, secret *quorum.Secret, prepare func(draft *os.File) error) error {
	return write(path, []byte(quorum.Hash(secret.Seed()).String()+"\n"), 0o600, prepare, rawio.Publish)
}

// Network returns the network that the node belongs to.
func (d Dir) Network() (*chain.Network, error) { return ReadNetwork(d.NetworkFile()) }

// ErrOtherNetwork says that a directory is tied to a network other than the one that was named.
var ErrOtherNetwork = errors.New("belongs to another network")

// CheckNetwork returns an error unless the directory is tied to a network, or to none yet.
func (d Dir) CheckNetwork(network *chain.Network) error {
	old, err := d.Network()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && old.ID != network.ID:
		return fmt.Errorf("%s %w, %q (%.8s)", d, ErrOtherNetwork, old.Name, old.ID)
	}
	return err
}

// SaveNetwork ties the directory to a network, for good.
func (d Dir) SaveNetwork(network *chain.Network) error {
	if _, err := d.Network(); errors.Is(err, fs.ErrNotExist) {
		return ReplaceFile(d.NetworkFile(), network.File())
	}
	return d.CheckNetwork(network)
}

func (d Dir) saveEndpoint(file []byte) error {
	if saved, _ := os.ReadFile(d.EndpointFile()); file == nil || bytes.Equal(saved, file) {
		return nil // so that a node starts on a full disk
	}
	return ReplaceFile(d.EndpointFile(), file)
}

// WithRevisions returns a network with any further revisions that the directory's file has. They outlast a lost store.
func (d Dir) WithRevisions(network *chain.Network) *chain.Network {
	saved, err := d.Network()
	if err != nil {
		return network
	}
	for _, revision := range saved.Revisions() {
		network, _ = network.Revise(&revision) // where the two differ, the operator's choice wins
	}
	return network
}

// Seed makes a data directory for a node that is already part of a network.
// Fill writes its state, usually with core.Settle.
func (d Dir) Seed(network *chain.Network, secret *quorum.Secret, fill func(kv.Store) error) error {
	if err := d.SaveIdentity(secret); err != nil {
		return err
	}
	return d.Settle(network, fill)
}

// Settle is Seed for a directory that has its key already, as a founder's does.
// The network file comes last, and a failure leaves neither that nor a store, so that it can be tried again.
func (d Dir) Settle(network *chain.Network, fill func(kv.Store) error) error {
	if files, _ := os.ReadDir(d.store()); len(files) > 0 { // Open reports a directory that cannot be read
		return fmt.Errorf("%s is not empty: delete it if an interrupted founding has left it", d.store())
	}
	err := d.fillStore(fill)
	if err == nil {
		err = d.SaveNetwork(network)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(d.NetworkFile()), os.RemoveAll(d.store()))
	}
	return nil
}

func (d Dir) fillStore(fill func(kv.Store) error) error {
	disk, err := store.Open(d.store(), nil)
	if err != nil {
		return err
	}
	if err = fill(disk); err == nil {
		err = disk.Commit()
	}
	return errors.Join(err, disk.Close())
}

// Examine opens the store of a node that is not running. Whatever look writes is discarded.
func (d Dir) Examine(look func(kv.Store) error) error {
	disk, err := store.Open(d.store(), nil)
	if err != nil {
		return err
	}
	return errors.Join(look(disk), disk.Close())
}

// ReadNetwork reads a network file.
func ReadNetwork(path string) (*chain.Network, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	network, err := chain.ParseNetwork(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}

// ReadKey reads a key file, unless other users could read it too.
func ReadKey(path string) (*quorum.Secret, error) {
	if err := rawio.CheckPrivate(path); err != nil {
		return nil, err
	}
	file, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var seed quorum.Hash
	if err := seed.UnmarshalText([]byte(strings.TrimSpace(string(file)))); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return quorum.NewSecret(seed), nil
}

// WriteNew writes a private file, whole or not at all, or fails with fs.ErrExist.
func WriteNew(path string, data []byte) error {
	return write(path, data, 0o600, inherit, rawio.Publish)
}

// ReplaceFile writes a public file, whole or not at all, and syncs it.
// As a write in place would, it follows a symbolic link and keeps the mode and owner of a file that exists.
func ReplaceFile(path string, data []byte) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	old, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return write(path, data, 0o644, inherit, rawio.Replace)
	case err != nil:
		return err
	case !old.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file, nor a link to one", path)
	}
	return write(path, data, rawio.DraftMode, func(draft *os.File) error {
		rawio.CopyOwner(draft, old)
		return draft.Chmod(old.Mode().Perm())
	}, rawio.Replace)
}

func inherit(draft *os.File) error {
	rawio.Inherit(draft.Name())
	return nil
}

// write syncs a draft, to which prepare gives its owner. Then publish gives it its name: rawio.Publish never replaces
// a file, and rawio.Replace does.
func write(
	path string, data []byte, mode fs.FileMode,
	prepare func(draft *os.File) error, publish func(draft, path string) error,
) error {
	dir := filepath.Dir(path)
	if err := rawio.MakeDir(dir, 0o700); err != nil {
		return err
	}
	draft, err := rawio.Create(filepath.Join(dir, ".draft"+rand.Text()), mode)
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(data)
	if err := errors.Join(err, prepare(draft), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := publish(draft.Name(), path); err != nil {
		return err
	}
	return rawio.SyncDir(dir)
}
