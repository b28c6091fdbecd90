package main

import (
	"bufio"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"
)

// record is what one host saved. The field names are those of its JSON.
type record struct {
	Network     hash
	Params      params
	Host, Hosts int
	Roots       []key  // the keys that the run was seeded with
	Steps       []step // the links on honest nodes' disks
	Heads       []ref  // the keys that honest nodes trusted at the end
	Leaked      []ref  // the old keys that attackers were given
	Forks       []fork // the evidence that honest nodes showed
	Outages     []outage
	Events      []event
	Sent        []sent
	Mailboxes   []mailbox
}

// hash is any 32 bytes: a digest, a public key or an address.
type hash [32]byte

func (h hash) String() string { return hex.EncodeToString(h[:4]) }

func (h *hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("%q is not 32 bytes in hexadecimal", text)
	}
	_, err := hex.Decode(h[:], text)
	return err
}

type params struct {
	Lifetime, Grace, Skew time.Duration
	MinSeats, MaxSeats    int
}

type key struct {
	Prefix     prefix
	Generation uint64
	Birth      time.Time
	Roster     []hash
	Census     hash
	Root       hash
	Origins    []hash
	Pledge     hash
	Absorbs    bool
}

func (k *key) pledged() bool { return k.Pledge != hash{} }

type ref struct {
	Prefix     prefix
	Generation uint64
	ID         hash
}

type certificate struct {
	Signers    uint32
	Joint      bool
	Key        *hash // the joint key, if it is stated
	Signatures [][64]byte
}

type link struct {
	Parent      hash
	Kind        uint64
	Birth       time.Time
	Roots       [2]hash
	Children    []diff
	Half        *half
	Certificate certificate
}

type diff struct {
	Kept   uint32
	Added  []hash
	Census hash
}

type half struct {
	Pledges [2]hash
	Yield   hash
}

type step struct{ Link link }

type fork struct {
	Key   key
	Links [2]link
}

type outage struct {
	From, To time.Time
	Struck   []prefix // the sections of its nodes, unless it may matter anywhere
}

type event struct {
	Do    string
	Nodes int
}

type stream struct {
	Sender, Recipient hash
	Nonce             [8]byte
}

type position struct {
	Number uint64
	Hash   hash
}

type attestation struct {
	Box      uint64
	Stream   stream
	Position position
	Full     bool
	Crowded  bool
	Kept     bool   // an outbox's, in the place of Full
	Others   uint64 // an outbox's, in the place of Crowded
	Key      ref
	Path     []struct {
		Left bool
		Hash hash
	}
	Certificate certificate
}

type receipt struct {
	Message     position
	Later       []hash
	Attestation attestation
}

// sent is a message as its sender saw it.
type sent struct {
	Stream                                  stream
	Payload                                 hash
	Salt                                    uint64
	Scheduled, Started, Accepted, Delivered time.Time
	Unsent                                  bool
	Acceptance                              *attestation
	Receipt                                 *receipt
	Links                                   int
	Problem                                 string
}

func (s *sent) String() string {
	return fmt.Sprintf("the message from %v to %v of %s", s.Stream.Sender, s.Stream.Recipient, s.Scheduled.UTC().Format("15:04:05.000"))
}

type mailbox struct {
	Recipient      hash
	Expected, Read []letter
	Problem        string
	// Whether its drain ended as incomplete, and whether its section had lost its quorum for good.
	Incomplete, Stranded bool
}

type letter struct {
	Sender, Payload hash
	Signed          *signed
}

// signed is a message that was read, less its payload.
type signed struct {
	Stream     stream
	After      position
	Signature  [64]byte
	Salt, Rank uint64
}

// load reads a record, which may be compressed with gzip.
func load(path string) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	buffered := bufio.NewReader(file)
	var text io.Reader = buffered
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		if text, err = gzip.NewReader(buffered); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	r := &record{}
	if err := json.NewDecoder(text).Decode(r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}
