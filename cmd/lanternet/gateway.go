package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/gateway"
	"github.com/lanternet/lanternet/mail"
)

const gatewayHelp = `Send and read as an identity over plain HTTP, for programs in any language. The
identity is "me" by default, which is made if need be. Any other is made by
"lanternet keygen".

A POST with an idempotency key returns the verified receipt, and can be repeated
without making a second message, even after a crash. Mail goes to a webhook, to
workers with leases, or else to an event stream. The gateway describes its calls
at /openapi.yaml, and has /livez, /readyz and /metrics.

Whoever can call the gateway acts as the identity, so without a token it listens
only on loopback, and serves only the user who runs it. That needs Linux.`

const (
	gatewayPort = "7423"
	minToken    = 16
)

type gatewayRun struct {
	*home
	listen, tokenFile, webhook string
	secretFile, othersFile     string
	workers, attempts          int
	salvage, leases            bool
	confirmAll                 bool
	keyLog                     uint8
	device                     mail.Device
}

func (a *app) gatewayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "gateway [NAME]", Short: "Send and read over plain HTTP", Long: gatewayHelp, Args: cobra.MaximumNArgs(1),
		Example: `  lanternet gateway shop --webhook http://127.0.0.1:8000/mail
  curl -H 'Idempotency-Key: order-17' --data-binary @order.json "127.0.0.1:7423/v1/messages?to=$(lanternet keygen bob)"`,
	}
	g := &gatewayRun{home: a.newHome(cmd)}
	g.nodeFlags(cmd)
	f := cmd.Flags()
	f.StringVar(&g.listen, "listen", "127.0.0.1:"+gatewayPort, "`address` to listen on")
	// A token keeps others from sending and reading as this identity, a gain that has no figure. It is off because the gateway then
	// serves only its own user. Turn it on for other users or machines. See journal/bugs/SU2.md.
	f.StringVar(&g.tokenFile, "token-file", "", "`file` with the bearer token that every request must give")
	f.StringVar(&g.othersFile, "others", "", "`file` of further identities to act for: a name and a token on each line")
	// A webhook spares the program a connection that it must keep open; no gain was measured. It is off because it needs a URL, and letters are
	// acknowledged once that has answered. Turn it on for a program that serves HTTP. See journal/gateway.md.
	f.StringVar(&g.webhook, "webhook", "", "`URL` to post each message to, until it answers with success")
	f.StringVar(&g.secretFile, "webhook-secret-file", "", "`file` with the whsec_ secret that signs the webhook's calls")
	// N workers take up to N times as many letters a second. It is 1 because a webhook may rely on one call at a time.
	// Raise it for any that does not. See journal/gateway-services.md.
	f.IntVar(&g.workers, "workers", 1, "`number` of calls that the webhook gets at once, each for another sender or group")
	attemptsFlag(cmd, &g.attempts)
	// Leases let many workers share an inbox. They are off because they take the event stream's place.
	// Turn them on for workers that serve no HTTP. See journal/gateway-services.md.
	f.BoolVar(&g.leases, "leases", false, "let workers share the mail, by POST /v1/leases")
	// With it mail was read in all 28 tested losses of a quorum, and without it in 6. It is off because such a letter has only its sender's
	// signature, may never have been accepted, and comes again. Turn it on when a section is gone for good. See journal/salvage.md.
	f.BoolVar(&g.salvage, "salvage", false, "if the section has no quorum, pass on mail that only its sender's signature proves")
	f.Uint8Var(&g.keyLog, "key-log", 0, "`number` of the log in the network that has the gateway's keys (default 1)")
	confirmAllFlag(cmd, &g.confirmAll)
	deviceFlag(cmd, &g.device)
	cmd.ValidArgsFunction = g.completeName
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return g.run(cmd, append(args, ownName)[0]) }
	return cmd
}

func (g *gatewayRun) config(name string) (config gateway.Config, err error) {
	if err := g.configureMail(&config); err != nil {
		return config, err
	}
	config.KeyLog, config.ConfirmAll = g.keyLog, g.confirmAll
	if g.tokenFile != "" {
		if config.Token, err = readToken(g.tokenFile); err != nil {
			return config, fail(exitUsage, err, "make one with `openssl rand -hex 32 > %s`", g.tokenFile)
		}
	}
	// Its state must not depend on the device, as that of recv does: it would forget its keys and its messages when that changed.
	config.Client, err = g.clientConfig(name, "gateway", client.Config{Device: g.device, Salvage: g.salvage, Log: g.logger(slog.LevelInfo)})
	config.Client.DeviceName = "gateway"
	if err == nil && g.othersFile != "" {
		err = g.configureOthers(&config, name)
	}
	return config, err
}

// configureMail says how the program gets its mail.
func (g *gatewayRun) configureMail(config *gateway.Config) error {
	switch {
	case g.webhook != "" && !isHTTP(g.webhook):
		return fail(exitUsage, errors.New("the webhook is not an HTTP URL"), "give one such as http://127.0.0.1:8000/mail")
	case g.webhook != "" && g.leases:
		return fail(exitUsage, errors.New("mail goes only one way"), "give either --webhook or --leases")
	case g.webhook == "" && (g.workers != 1 || g.secretFile != ""):
		return fail(exitUsage, errors.New("--workers and --webhook-secret-file are for a webhook"), "give --webhook too")
	case g.attempts != 0 && g.webhook == "" && !g.leases:
		return fail(exitUsage, errors.New("--attempts is for a webhook or leases"), "give --webhook or --leases too")
	case g.workers < 1 || g.workers > gateway.MaxWorkers:
		return fail(exitUsage, fmt.Errorf("--workers is %d", g.workers), "give 1 to %d", gateway.MaxWorkers)
	}
	config.Webhook, config.Workers, config.Leases = g.webhook, g.workers, g.leases
	config.Attempts = g.attempts
	if g.secretFile == "" {
		return nil
	}
	text, err := readToken(g.secretFile)
	if err == nil {
		config.WebhookSecret, err = gateway.ParseWebhookSecret(text)
	}
	if err != nil {
		const hint = "make one with `echo whsec_$(openssl rand -base64 32) > %s`"
		return fail(exitUsage, fmt.Errorf("--webhook-secret-file: %w", err), hint, g.secretFile)
	}
	return nil
}

func isHTTP(text string) bool {
	u, err := url.Parse(text)
	return err == nil && u.Host != "" && (u.Scheme == "http" || u.Scheme == "https")
}

// readToken returns a file's token. It refuses one that no header can carry, since no request would ever be admitted.
func readToken(path string) (string, error) {
	file, err := os.ReadFile(path)
	token := strings.TrimSpace(strings.TrimPrefix(string(file), "\uFEFF"))
	switch {
	case err != nil:
		return "", err
	case strings.Contains(token, "\x00"):
		return "", errors.New("the token's file is binary or UTF-16, and must be UTF-8 text")
	case strings.ContainsAny(token, "\r\n"):
		return "", errors.New("the token's file has more than one line")
	case len(token) < minToken:
		return "", fmt.Errorf("the token has fewer than %d characters", minToken)
	}
	return token, nil
}

func (g *gatewayRun) run(cmd *cobra.Command, name string) (err error) {
	ctx, stop := interruptible(cmd)
	defer stop()
	defer g.outlastStderr(ctx)()
	if err := g.checkAttempts(name, g.attempts); err != nil {
		return err
	}
	config, err := g.config(name)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", g.listen)
	if err != nil {
		return fail(exitFailure, err, "choose another address with --listen")
	}
	defer listener.Close()
	if err := config.Permits(listener); err != nil {
		return fail(exitUsage, err, "give it one with --token-file, and beyond this machine put a proxy with TLS in front of it")
	}
	if os.Getenv("GOGC") == "" {
		gateway.BoundGarbage(ctx)
	}
	gate, err := gateway.Open(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, gate.Close()) }()
	base := "http://" + listener.Addr().String()
	err = unlessStuck(ctx, func() error {
		return g.print(map[string]any{"identity": gate.Identity(), "url": base}, func(w io.Writer) {
			fmt.Fprintf(w, "the gateway of %v is at %s\n", gate.Identity(), base)
		})
	})
	if err != nil {
		return err
	}
	return gate.Serve(ctx, listener)
}
