package main

import (
	"errors"
	"strings"

	"github.com/spf13/pflag"
)

// wordList is the value of a flag that takes several words, and may be repeated. Commas and white space part the words.
// pflag's own list reads only the first line of "$(cat FILE)", and takes an unset variable for no words.
type wordList []string

func listFlag(flags *pflag.FlagSet, words *[]string, name, usage string) {
	flags.Var((*wordList)(words), name, usage)
}

// Set implements pflag.Value.
func (l *wordList) Set(text string) error {
	for entry := range strings.SplitSeq(text, ",") {
		words := strings.Fields(entry)
		if len(words) == 0 {
			return errors.New("an entry of the list is empty")
		}
		*l = append(*l, words...)
	}
	return nil
}

func (l *wordList) String() string { return strings.Join(*l, ",") }

// Type is pflag's name for a list, by which cobra completes the flag more than once.
func (*wordList) Type() string { return "stringSlice" }
