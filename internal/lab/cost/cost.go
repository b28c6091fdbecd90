// Package cost says what computing costs, so that the simulator can charge for it.
//
// Real processes and simulated ones count the same items of work. Fit finds the
// prices that best explain the CPU time of the real ones, and the simulator
// charges those prices to its hosts. journal/cost-model.md says what this leaves out.
package cost

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// Item is a kind of work that has a price.
type Item int

// The items. Nodes and applications count the same ones, at prices of their own.
const (
	Turn          Item = iota // of a node's state machine
	FrameSent                 // to another node
	FrameReceived             // from another node
	Byte                      // of the frames that were received
	Sync                      // of the disk
	Handshake                 // one end of a connection between nodes
	Dial                      // one end of a connection between an application and a node
	Call                      // one end of an application's call, a ping included
	Reply                     // one end of an event that answers a call
	Sign                      // a signature, a nonce or a share of a joint signature
	Check                     // of a lone or joint signature, or of a share
	RunCheck                  // of a signature in a batch, by the same key as the one before
	ListCheck                 // of one signature on a list, or the adding of one signer's commitment
	LinkCheck                 // of a joint signature that states its key, as those on links do
	LinkBatch                 // of those, whose signers' keys are decoded once for all of it
	// Items is how many there are.
	Items
)

var names = [Items]string{
	"turn", "frame_sent", "frame_received", "byte", "sync", "handshake", "dial", "call", "reply", "sign", "check", "run_check", "list_check", "link_check", "link_batch",
}

func (i Item) String() string { return names[i] }

// Work is how many of each item.
type Work [Items]int64

// Add adds other to w, sign times.
func (w *Work) Add(other *Work, sign int64) {
	for i, n := range other {
		w[i] += sign * n
	}
}

// Prices are the nanoseconds of one core that each item takes.
type Prices [Items]float64

// Of returns how long some work takes.
func (p *Prices) Of(work *Work) time.Duration {
	sum := 0.0
	for i, n := range work {
		sum += float64(p[i] * float64(n)) // the conversion forbids a fused operation, which only some processors have
	}
	return time.Duration(sum)
}

// MarshalJSON implements json.Marshaler. It names the items, and leaves out those that are free.
func (p Prices) MarshalJSON() ([]byte, error) {
	named := map[string]float64{}
	for i, price := range p {
		if price != 0 {
			named[names[i]] = price
		}
	}
	return json.Marshal(named)
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Prices) UnmarshalJSON(text []byte) error {
	var named map[string]float64
	if err := json.Unmarshal(text, &named); err != nil {
		return err
	}
	for name, price := range named {
		i := slices.Index(names[:], name)
		if i < 0 || price < 0 {
			return fmt.Errorf("%q cannot cost %v", name, price)
		}
		p[i] = price
	}
	return nil
}

// Table is the prices of one kind of machine.
type Table struct {
	Node   Prices `json:"node_ns"`
	Client Prices `json:"client_ns"`
	// SyncWait is how long a sync takes, during which the core is free.
	SyncWait time.Duration `json:"sync_wait_ns"`
}

//go:embed prices.json
var fitted []byte

// Fitted returns the prices in prices.json, which `lanternet-lab fit` wrote.
func Fitted() *Table {
	table := new(Table)
	if err := json.Unmarshal(fitted, table); err != nil {
		panic(err) // the file is part of the program, and a test reads it
	}
	return table
}
