package client

import (
	"context"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// Allows asks a quorum whether this identity has allowed a letter's sender. A confirmation tells its sender when the
// letter was read, and can be shown to anyone, so a program that confirms by itself should ask this first.
// The answer is no for a letter that has been discarded since it was read.
func (c *Client) Allows(ctx context.Context, letter Letter) (bool, error) {
	if !letter.isFor(c) {
		return false, errForeignLetter
	}
	t, allowed, stream := c.newTask(), new(bool), letter.Message.Stream
	if letter.isCopy {
		stream.Sender, stream.Grant = letter.Origin.From, mail.Grant{} // rules are by sender, so any stream will do
	}
	err := t.run(ctx, clientcore.Allows{
		Task: &t.Task, Identity: &c.identity, Stream: stream, Number: letter.Position.Number, Allowed: allowed,
	})
	return err == nil && *allowed, err
}

// HeldBack counts the messages of blocked senders that the latest reading has found in the mailbox, and passed over.
func (c *Client) HeldBack() uint64 {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	return c.driver.machine.HeldBack(&c.identity)
}
