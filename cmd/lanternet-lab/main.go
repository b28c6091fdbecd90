// Command lanternet-lab puts Lanternet under load, faults and attack. It is
// the only binary with attackers or fault switches in it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/internal/lab/process"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/siege"
)

func main() {
	process.BecomeChild()
	siege.BecomeAttacker()
	root := &cobra.Command{
		Use:           "lanternet-lab",
		Short:         "Put Lanternet under load, faults and attack",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(benchCommand(), fitCommand(), forecastCommand(), hostCommand())
	root.AddCommand(mergeCommand(), scaleCommand(), siegeCommand(), simCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "lanternet-lab:", err)
		if errors.Is(err, report.ErrNotMade) {
			os.Exit(2)
		}
		os.Exit(1)
	}
}
