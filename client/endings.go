package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// endingsDir has the endings of files that a gap has divided, each named by its sequel.
const endingsDir = "divided"

// endings keeps each encoded after its hash: in a directory, or else in memory.
type endings struct {
	dir     string
	sequels map[quorum.Hash]mail.Stream // by the hash of the last lost message
	memory  map[quorum.Hash][]byte
}

// openEndings is for a client that has yielded nothing yet. It deletes the endings whose gaps are acknowledged.
func openEndings(dir string, hasYielded func(mail.Stream, uint64) bool) *endings {
	es := &endings{sequels: map[quorum.Hash]mail.Stream{}, memory: map[quorum.Hash][]byte{}}
	if dir == "" {
		return es
	}
	es.dir = filepath.Join(dir, endingsDir)
	files, _ := os.ReadDir(es.dir) // with no directory there are none
	for _, file := range files {
		var sequel mail.Stream
		name, err := hex.DecodeString(file.Name())
		if err != nil || wire.Decode(name, &sequel) != nil || hasYielded(sequel.Original(), sequel.Base.Number) {
			_ = os.Remove(filepath.Join(es.dir, file.Name())) // or the next client does
			continue
		}
		es.sequels[sequel.Base.Hash] = sequel
	}
	return es
}

func (es *endings) path(sequel mail.Stream) string {
	return filepath.Join(es.dir, hex.EncodeToString(wire.Encode(&sequel)))
}

// KeepEnding returns once an ending is on disk.
func (es *endings) KeepEnding(sequel mail.Stream, e *clientcore.Ending) error {
	encoded := wire.Encode(e)
	sum := sha256.Sum256(encoded)
	encoded = append(sum[:], encoded...)
	es.sequels[sequel.Base.Hash] = sequel
	if es.dir == "" {
		es.memory[sequel.Base.Hash] = encoded
		return nil
	}
	saved := fileCopy{path: es.path(sequel)}
	file, err := saved.create()
	if err != nil {
		return err
	}
	if _, err := file.Write(encoded); err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(saved.publish(file), file.Close())
}

// EndingAfter returns the ending that follows a message, or nil.
func (es *endings) EndingAfter(message quorum.Hash) (e *clientcore.Ending, err error) {
	sequel, kept := es.sequels[message]
	if !kept {
		return nil, nil
	}
	encoded := es.memory[message]
	if es.dir != "" {
		encoded, err = os.ReadFile(es.path(sequel))
	}
	if err != nil {
		return nil, err
	}
	body := encoded[min(sha256.Size, len(encoded)):]
	if sum := sha256.Sum256(body); !bytes.HasPrefix(encoded, sum[:]) {
		return nil, errors.New(es.path(sequel) + " is damaged: restore it, or delete it to do without that file")
	}
	e = new(clientcore.Ending)
	return e, wire.Decode(body, e)
}
