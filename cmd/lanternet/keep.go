package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/spf13/cobra"
)

// forever is how a flag says that unread mail is kept until it is acknowledged.
const forever = "forever"

// keepChoice is what the founders of a public network are told. The choice is part of the network's identity.
const keepChoice = `Say how long unread mail is kept, which cannot be changed later:
  --keep forever  loses no mail, but any stranger can fill a section's spare room for good,
                  after which it takes mail only from those whom a recipient knows
  --keep 720h     lets such a flood pass once it stops, but a recipient who is away for
                  longer loses mail that has receipts`

// keepFlag adds --keep to a command.
func keepFlag(cmd *cobra.Command, keep *time.Duration, usage string) {
	cmd.Flags().Func("keep", usage, func(text string) (err error) {
		if *keep = 0; text == forever {
			return nil
		}
		if *keep, err = time.ParseDuration(text); err != nil || *keep <= 0 {
			return fmt.Errorf("want a time such as 720h, or %s", forever)
		}
		return nil
	})
}

const senderKeepUsage = "how long mail is kept if it is not read, as a `duration` such as 24h (default: for as long as the network allows)"

// mustChooseKeep lets only a network on this machine's loopback be founded without --keep.
func mustChooseKeep(cmd *cobra.Command, endpoint string) error {
	host, _, err := net.SplitHostPort(endpoint)
	if ip, _ := netip.ParseAddr(host); err != nil || host == "localhost" || ip.IsLoopback() || cmd.Flags().Changed("keep") {
		return nil // a bad endpoint has an error of its own
	}
	return fail(exitUsage, errors.New("a network that others can reach needs --keep"), "%s", keepChoice)
}
