package main

import (
	"strings"
	"testing"

	"github.com/lanternet/lanternet/client"
)

func TestSendNamesAllMessagesThatFailTogether(t *testing.T) {
	var stderr strings.Builder
	s := &sendRun{home: &home{app: &app{stderr: &stderr}}}
	err := s.ended([]client.Outcome{{Number: 7, Err: client.ErrRolledBack}, {Number: 8, Err: client.ErrRolledBack}})
	if said := stderr.String(); err != nil || !strings.Contains(said, "messages 7 to 8 ") || !strings.Contains(said, "rolled back") {
		t.Errorf("it has said %q: %v", said, err)
	}
}
