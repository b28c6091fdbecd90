package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/doctor"
)

const doctorHelp = `Check a node's disk and clock, that it answers where its section lists it, and that
the section has a quorum. Give it the same flags as the node.

Only another machine can tell whether a node is reachable from outside. There, name
the node with --node, and the network with --network.

The exit code is 7 if a check fails; warnings do not count.`

func (a *app) doctorCommand() *cobra.Command {
	var s settings
	var url string
	cmd := &cobra.Command{
		Use: "doctor", Short: "Check a node's disk, clock, reachability and section", Long: doctorHelp, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if local, ok := localNode(); ok && cmd.Flags().NFlag() == 0 && !s.hasNode() {
				a.progress("this machine has no node of its own, so this is the first node of the network in %s", localDir)
				url = local.API
			}
			findings, err := a.diagnose(cmd.Context(), &s, url)
			if err != nil {
				return err
			}
			err = a.print(map[string]any{"findings": findings}, func(w io.Writer) {
				for _, f := range findings {
					fmt.Fprintf(w, "%-8s %-9s %s\n", f.Verdict, f.Check, f.Detail)
					if f.Hint != "" {
						fmt.Fprintf(w, "%18s hint: %s\n", "", f.Hint)
					}
				}
			})
			if err == nil && slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Failed }) {
				return fail(exitUnhealthy, errors.New("a check failed"), "")
			}
			return err
		},
	}
	s.register(cmd)
	cmd.Flags().StringVar(&url, "node", "", "API `URL` of a node on another machine, to check it from outside")
	return cmd
}

func (a *app) diagnose(ctx context.Context, s *settings, url string) ([]doctor.Finding, error) {
	if url == "" {
		config, err := s.load()
		if err != nil {
			return nil, err
		}
		return doctor.Examine(ctx, config, s.ownAPIs())
	}
	network, err := (&home{app: a, networkFile: s.network}).network()
	if err != nil {
		return nil, err
	}
	findings, err := doctor.ExamineFromOutside(ctx, network, url)
	if err != nil {
		return nil, fail(exitUnreachable, fmt.Errorf("no node answers at %s: %w", url, err), "if it is running, open or forward that port")
	}
	return findings, nil
}

func (s *settings) hasNode() bool {
	_, err := os.Stat(node.Dir(s.dir).NetworkFile())
	return err == nil
}

// ownAPIs returns the URLs at which the node may answer its own machine. The listener's comes first, since it needs no
// name, certificate or router. The public one serves if the node was given another --api than this command.
func (s *settings) ownAPIs() []string {
	host, port, _ := net.SplitHostPort(s.api)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	urls := []string{"http://" + net.JoinHostPort(host, port)}
	if s.apiURL != "" {
		urls = append(urls, s.apiURL)
	}
	return slices.Compact(urls)
}
