package transport

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/chain"
)

// One connection serves all that two nodes say to each other, and a census can list any key at the endpoint of a
// middleman, who passes the handshake on. So the dialler says in the handshake where it has dialled, and the listener must agree.

// Endpoints are what a node knows first hand of where nodes listen.
type Endpoints struct {
	// Own are those at which it takes connections from nodes that say where they have dialled.
	Own []string
	// Given are the contacts that come from an operator, who may know a node by another name than its own.
	Given []chain.Contact
}

func (e *Endpoints) gives(to chain.Contact) bool {
	same := func(given chain.Contact) bool { return given.Key == to.Key && given.Endpoint == to.Endpoint }
	return e != nil && slices.ContainsFunc(e.Given, same)
}

// SetEndpoints has id check where it is dialled, and say where it dials. Until then it does neither.
func (id *Identity) SetEndpoints(e Endpoints) { id.endpoints.Store(&e) }

func serverName(endpoint string) string {
	sum := sha256.Sum256([]byte(endpoint))
	return hex.EncodeToString(sum[:16])
}

// claim returns the server name with which to dial a contact.
func (id *Identity) claim(to chain.Contact) string {
	e := id.endpoints.Load()
	if e == nil || e.gives(to) {
		return ""
	}
	return serverName(to.Endpoint)
}

// admit judges a server name. That must come before the listener has signed anything, or the dialler would take the handshake for good.
func (id *Identity) admit(name string) error {
	e := id.endpoints.Load()
	if e == nil || name == "" || slices.ContainsFunc(e.Own, func(endpoint string) bool { return serverName(endpoint) == name }) {
		return nil
	}
	return errors.New("the peer has dialled an endpoint that is not this node's")
}
