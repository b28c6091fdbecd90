package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/wire"
)

// knownSection is the key and the members of an identity's section, as a command on this machine last found them.
// A wait keeps no state, so without them it would need the anchors.
type knownSection struct {
	key    chain.Key
	census chain.Census
}

// Code implements the canonical encoding.
func (k *knownSection) Code(c *wire.Coder) {
	k.key.Code(c)
	k.census.Code(c)
}

// sectionFile is beside the states of an identity's uses.
func sectionFile(config *client.Config) string {
	return filepath.Join(filepath.Dir(config.Dir), fmt.Sprintf("%s-%.8s", answersUse, config.Network.ID), "section")
}

// saveSection writes down what a client knows of its section, if that is news.
func saveSection(path string, c *client.Client) {
	key, census := c.Home()
	if key == nil {
		return
	}
	known := wire.Encode(&knownSection{*key, *census})
	if saved, _ := os.ReadFile(path); !bytes.Equal(saved, known) {
		_ = node.ReplaceFile(path, known) // or a wait starts from the anchors
	}
}

// startFromSection has a client start from the saved section, unless its key has expired.
func startFromSection(config *client.Config) {
	var known knownSection
	saved, _ := os.ReadFile(sectionFile(config))
	if wire.Decode(saved, &known) == nil && known.key.Live(config.Network, time.Now()) {
		config.Keys, config.Censuses = []*chain.Key{&known.key}, []*chain.Census{&known.census}
	}
}
