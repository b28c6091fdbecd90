package main

import (
	"fmt"

	"github.com/spf13/pflag"
)

// refuseRepeats has flags that take one value refuse a second. pflag would drop the first in silence.
func refuseRepeats(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flag := flags.Lookup(name)
		flag.Value = onceValue{flag.Value, flag}
	}
}

type onceValue struct {
	pflag.Value
	flag *pflag.Flag
}

func (v onceValue) Set(text string) error {
	if v.flag.Changed && text != v.String() {
		return fmt.Errorf("it takes one value, and has %q already", v.String())
	}
	return v.Value.Set(text)
}
