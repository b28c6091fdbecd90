package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestADrainWithWithheldMailFailsAndNamesItsSenders(t *testing.T) {
	sender := quorum.NewSecret([32]byte{1})
	streams := []mail.Stream{{Sender: sender.Public()}, {Sender: sender.Public(), Nonce: [8]byte{1}}}
	err := (&recvRun{}).ended(t.Context(), &client.WithheldError{Streams: streams})
	f, failed := errors.AsType[*failure](err)
	if !failed || f.code != exitUnreachable || strings.Count(err.Error(), client.IdentityOf(sender).String()) != 1 {
		t.Errorf("it ends with: %v", err)
	}
}
