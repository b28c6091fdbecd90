package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
)

const (
	mailboxUse = "mailbox"
	// discardsDir, in the state of that use, has a file for each discard on this machine. No drain fails for that mail.
	discardsDir = "discarded"
)

// openMailbox returns a client that notes what it discards.
func (h *home) openMailbox(ctx context.Context, name string) (*client.Client, error) {
	config, err := h.clientConfig(name, mailboxUse, client.Config{})
	if err != nil {
		return nil, err
	}
	config.Discarded = func(spans []client.Span) {
		text, err := json.Marshal(spans)
		if err == nil {
			err = node.ReplaceFile(filepath.Join(config.Dir, discardsDir, rand.Text()), text)
		}
		if err != nil {
			h.progress("warning: the next drain here will fail for the discarded mail: %v", err)
		}
	}
	return h.openConfig(ctx, name, mailboxUse, config)
}

// discardedHere returns all that this machine has discarded for an identity, once no discard is under way.
// What it cannot read counts as missed.
func (h *home) discardedHere(ctx context.Context, name string) (all []client.Span) {
	config, err := h.clientConfig(name, mailboxUse, client.Config{})
	if _, absent := os.Stat(config.Dir); err != nil || absent != nil {
		return nil
	}
	if turn, err := h.openConfig(ctx, name, mailboxUse, config); err == nil {
		defer turn.Close()
	}
	dir := filepath.Join(config.Dir, discardsDir)
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		var spans []client.Span
		if text, err := os.ReadFile(filepath.Join(dir, file.Name())); err == nil && json.Unmarshal(text, &spans) == nil {
			all = append(all, spans...)
		}
	}
	return all
}
