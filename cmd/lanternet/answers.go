package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/quorum"
)

const (
	answersUse = "answers"
	lookEvery  = 100 * time.Millisecond
)

// keptAnswers is the directory through which recv hands answers to the commands that wait for them, now or later.
// The network drops an answer as soon as recv acknowledges it.
//
// It has a directory for each answer that is wanted, and one for each recipient of a message whose ID is not known yet.
type keptAnswers string

func kindOfAnswer(confirmation bool) string {
	if confirmation {
		return "confirmation"
	}
	return "reply"
}

func (k keptAnswers) dir(id quorum.Hash, confirmation bool) string {
	return filepath.Join(string(k), fmt.Sprintf("%v-%s", id, kindOfAnswer(confirmation)))
}

func (k keptAnswers) want(id quorum.Hash, confirmation bool) error {
	return rawio.MakeDir(k.dir(id, confirmation), 0o700)
}

// wantAll has all of a recipient's answers kept, until done is called.
func (k keptAnswers) wantAll(from client.Identity) (done func(), err error) {
	own := filepath.Join(string(k), from.String(), rand.Text())
	return func() { _ = os.Remove(own) }, rawio.MakeDir(own, 0o700) // one that is left only takes room
}

// keep saves a letter if it is the first answer of its kind, and is wanted. A file is left to the reader that saves it.
func (k keptAnswers) keep(letter *client.Letter) error {
	confirmation := letter.Confirmation != nil
	if letter.Answers == (quorum.Hash{}) || letter.Parts() > 1 ||
		k.find(letter.From, letter.Answers, confirmation) != nil {
		return nil
	}
	dir := k.dir(letter.Answers, confirmation)
	sending, _ := os.ReadDir(filepath.Join(string(k), letter.From.String())) // with no directory there are none
	if _, err := os.Stat(dir); err != nil && len(sending) == 0 {
		return nil
	}
	encoded, err := json.Marshal(letter)
	if err != nil {
		return err
	}
	return node.ReplaceFile(filepath.Join(dir, letter.From.String()), encoded)
}

// find returns an answer that has been kept, or nil.
func (k keptAnswers) find(from client.Identity, id quorum.Hash, confirmation bool) *client.Letter {
	letter := new(client.Letter)
	encoded, err := os.ReadFile(filepath.Join(k.dir(id, confirmation), from.String()))
	if err != nil || json.Unmarshal(encoded, letter) != nil {
		return nil
	}
	return letter
}
