package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A rollback can leave a gap in a file. The parts behind the gap leave the mailbox with the next acknowledgement in
// their stream, and the lost parts may return after that. So the reader keeps the former itself.

// endingsDir has those endings, each named by its sequel.
const endingsDir = "divided"

// ending is the parts of a file from the start of a sequel on.
type ending struct {
	last    mail.Message
	content []byte
}

// Code implements the canonical encoding.
func (e *ending) Code(c *wire.Coder) {
	e.last.Code(c)
	c.Bytes(&e.content, mail.MaxFile)
}

// endings keeps each encoded after its hash: in a directory, or else in memory.
type endings struct {
	dir     string
	sequels map[quorum.Hash]mail.Stream // by the hash of the last lost message
	memory  map[quorum.Hash][]byte
}

// openEndings is for a client that has yielded nothing yet. It deletes the endings whose gaps are acknowledged.
func openEndings(c *Client) *endings {
	es := &endings{sequels: map[quorum.Hash]mail.Stream{}, memory: map[quorum.Hash][]byte{}}
	if c.config.Dir == "" {
		return es
	}
	es.dir = filepath.Join(c.config.Dir, endingsDir)
	files, _ := os.ReadDir(es.dir) // with no directory there are none
	for _, file := range files {
		var sequel mail.Stream
		name, err := hex.DecodeString(file.Name())
		if err != nil || wire.Decode(name, &sequel) != nil || hasYielded(c, sequel.Original(), sequel.Base.Number) {
			_ = os.Remove(filepath.Join(es.dir, file.Name())) // or the next client does
			continue
		}
		es.sequels[sequel.Base.Hash] = sequel
	}
	return es
}

func hasYielded(c *Client, stream mail.Stream, number uint64) bool {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	return c.driver.machine.HasYielded(&c.identity, stream, number, nil)
}

func (es *endings) path(sequel mail.Stream) string {
	return filepath.Join(es.dir, hex.EncodeToString(wire.Encode(&sequel)))
}

// keep returns once an ending is on disk.
func (es *endings) keep(sequel mail.Stream, e *ending) error {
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

// after returns the ending that follows a message, or nil.
func (es *endings) after(message quorum.Hash) (e *ending, err error) {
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
	e = new(ending)
	return e, wire.Decode(body, e)
}
