package main

import (
	"slices"
	"testing"
)

func TestAListFlagTakesAllOfItsValueOrRefusesIt(t *testing.T) {
	for text, want := range map[string][]string{
		"a,b": {"z", "a", "b"}, "a\nb\n": {"z", "a", "b"}, "a\r\n\r\nb": {"z", "a", "b"}, "a, b\tc": {"z", "a", "b", "c"},
		"": nil, "\n": nil, "a,,b": nil, "a,": nil,
	} {
		flags := new(app).mailboxCommand().Flags()
		err := flags.Parse([]string{"--discard-except", "z", "--discard-except", text})
		got := *flags.Lookup("discard-except").Value.(*wordList)
		if (err != nil) != (want == nil) || err == nil && !slices.Equal(got, want) {
			t.Errorf("%q gives %q: %v", text, got, err)
		}
	}
}
