// Command lanternet runs nodes, and sends and receives messages through them.
// It holds flags and output only; the work is done in other packages.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
)

func main() {
	abortOnCrash()
	os.Exit(run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

// addCommands gives root its subcommands, grouped in its help by who uses them.
func (a *app) addCommands(root *cobra.Command) {
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Trying it:", withNodes(a.upCommand()))
	group("Mail:", a.keygenCommand(), nameCommand(a), a.sendCommand(), sentCommand(a), a.awaitCommand(), a.recvCommand(), a.confirmCommand(),
		workCommand(a), deadCommand(a), a.mailboxCommand(), a.devicesCommand(), a.gatewayCommand())
	group("Looking closer:", a.traceCommand(), a.chainCommand(), mapCommand(a), a.verifyCommand(), a.stampCommand())
	group("Running nodes:", withNodes(a.nodeCommand()), a.statusCommand(), withNodes(a.leaveCommand()),
		withNodes(a.doctorCommand()), a.networkCommand(), a.rescueCommand(), a.checkpointCommand())
	root.AddCommand(a.versionCommand())
}

// Exit codes. They are the same with and without --json.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitPending     = 3 // a script that sent again now would make a duplicate
	exitRefused     = 4
	exitInvalid     = 5
	exitUnreachable = 6
	exitUnhealthy   = 7
	exitSaved       = 8 // as with exitPending, sending again would make a duplicate
	exitExpired     = 9 // a receipt may be genuine, but nothing shows it
)

const rootHelp = `Lanternet is an open network of volunteer nodes that relays signed messages.

Results go to standard output, and progress and logs to standard error.

Exit codes:
  0  success
  1  failure
  2  bad usage
  3  accepted, but its receipt or answer is yet to come or be written: do not send it again
  4  refused: this message will never arrive, and may be sent again
  5  a receipt, proof or piece of evidence is invalid, or a node's store is corrupt
  6  too few nodes answered, or a drain is incomplete
  7  the node is not ready, or a check failed
  8  signed and saved, but not yet accepted: do not send it again
  9  a receipt lacks its stamp or its seal, and may have been forged`

// app is what all commands share.
type app struct {
	json           bool
	stdin          io.Reader
	stdout, stderr io.Writer
	log            logQueue // of lines for stderr
	service        bool     // it runs unattended
}

func run(args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	a := &app{stdin: stdin, stdout: stdout, stderr: stderr}
	root := &cobra.Command{
		Use: "lanternet", Short: "Relay signed messages through volunteer nodes", Long: rootHelp,
		SilenceErrors: true, SilenceUsage: true,
	}
	// JSON gives programs stable fields. It is off because people read text more easily, so turn it on in scripts. No gain was measured, and it
	// has no journal entry.
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print results as JSON, one object a line")
	a.addCommands(root)
	checkNumbers(root)
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)

	// Whatever goes wrong before a command starts is a mistake in its use.
	started := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		started = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(context.Background())
	if err != nil && !started {
		err = fail(exitUsage, err, "see `%s --help`", cmd.CommandPath())
	}
	return a.lastWords(err)
}

// print writes a result: value as one line of JSON, or else whatever text writes.
func (a *app) print(value any, text func(w io.Writer)) error {
	if a.json {
		return json.NewEncoder(a.stdout).Encode(value)
	}
	out := bufio.NewWriter(a.stdout) // which keeps the first error
	text(out)
	return out.Flush()
}

// failure is an error with an exit code and the next step to take.
type failure struct {
	error
	code int
	hint string
}

func (f *failure) Unwrap() error { return f.error }

// fail gives err an exit code and a hint, which may be empty.
func fail(code int, err error, hint string, args ...any) error {
	return &failure{err, code, fmt.Sprintf(hint, args...)}
}

// report prints err to standard error, and returns its exit code.
func (a *app) report(err error) int {
	f := &failure{code: exitFailure}
	errors.As(err, &f)
	if a.json {
		_ = json.NewEncoder(a.stderr).Encode(struct { // there is nowhere left to complain
			Error string `json:"error"`
			Hint  string `json:"hint,omitempty"`
			Code  int    `json:"code"`
		}{err.Error(), f.hint, f.code})
		return f.code
	}
	fmt.Fprintf(a.stderr, "lanternet: %v\n", err)
	if f.hint != "" {
		fmt.Fprintf(a.stderr, "hint: %s\n", f.hint)
	}
	return f.code
}
