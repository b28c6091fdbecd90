package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/daemon/router"
	"github.com/lanternet/lanternet/internal/gateway"
	"github.com/lanternet/lanternet/internal/textfile"
)

// A node's default ports.
const (
	peerPort  = "7420"
	apiPort   = node.APIPort
	adminPort = "7422"
)

// settings are a node's flags. Its settings file sets the same flags, so the two cannot drift apart.
type settings struct {
	flags *pflag.FlagSet
	dir   string

	network           string
	peers, api, admin string
	endpoint, apiURL  string
	router            string
	tlsCert, tlsKey   string
	seeds             []string
	disk, mailbox     string
	bandwidth         string
	logLevel          slog.Level
}

// dataPath returns a default place for data.
func dataPath(name string) string {
	return filepath.Join(cmp.Or(os.Getenv("XDG_DATA_HOME"), dataHome()), "lanternet", name)
}

func dirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "dir", dataPath("node"), "the node's data `directory`")
}

func (s *settings) register(cmd *cobra.Command) {
	f := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	f.StringVar(&s.network, "network", "", "the network `file` (default: the one in the directory)")
	f.StringVar(&s.peers, "listen", ":"+peerPort, "`address` to listen on for other nodes")
	f.StringVar(&s.endpoint, "endpoint", "", "`host:port` at which other nodes reach this one (default: this machine's address)")
	f.StringVar(&s.router, "router", "auto", "home router to open the ports on by UPnP, if no endpoint is given and this machine's address is private: \"auto\", \"off\" or the `URL` of its description")
	f.StringVar(&s.api, "api", ":"+apiPort, "`address` to listen on for applications")
	f.StringVar(&s.apiURL, "api-url", "", "`URL` at which applications reach this node (default: the endpoint's host)")
	// TLS hides the API's calls from those on the way, and lets a page from an HTTPS origin reach the node; no gain was measured. It is off
	// because it takes a name and a certificate, and answers are signed anyway. Turn it on to forward for browsers. See journal/forwarding.md.
	f.StringVar(&s.tlsCert, "tls-cert", "", "certificate `file` with which to serve the API over TLS as well")
	f.StringVar(&s.tlsKey, "tls-key", "", "key `file` of that certificate")
	f.StringVar(&s.admin, "admin", "127.0.0.1:"+adminPort, "loopback `address` for metrics and health, or \"off\"")
	f.StringArrayVar(&s.seeds, "seed", nil, "a node to join through, besides the anchors, as `key@host:port`; may be repeated")
	f.StringVar(&s.disk, "disk", "", "`size` of all stored mail, such as 20GB (default 8GiB)")
	f.StringVar(&s.mailbox, "mailbox", "", "`size` of a mailbox from which its senders are held to their shares (default 264MiB)")
	// A limit spares a metered line. It is off because the node then turns senders away, so turn it on only where traffic is paid for. No gain was
	// measured, and it has no journal entry.
	f.StringVar(&s.bandwidth, "bandwidth", "", "`rate` of traffic above which new messages are refused, such as 2MB/s, 20Mbit/s or 500GB/month")
	f.TextVar(&s.logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	s.flags = f
	cmd.Flags().AddFlagSet(f)
	dirFlag(cmd, &s.dir)
}

// load returns a node's configuration, all but its listeners and its log.
func (s *settings) load() (node.Config, error) {
	dir := node.Dir(s.dir)
	if err := s.applyFile(dir.EndpointFile()); err != nil {
		return node.Config{}, err
	}
	remembered, err := s.endpointFile() // before the settings, which must count only while they are in their file
	if err == nil {
		err = s.applyFile(dir.SettingsFile())
	}
	if err != nil {
		return node.Config{}, err
	}
	config, err := s.parse()
	if err != nil {
		return config, fail(exitUsage, err, "see `lanternet node --help`")
	}
	config.EndpointFile = remembered
	if s.tlsCert != "" {
		// A renewal may be half done, so this too is no bad usage.
		if config.TLS, err = node.ServeCertificate(s.tlsCert, s.tlsKey); err != nil {
			return config, fmt.Errorf("tls-cert and tls-key: %w", err)
		}
	}
	if s.network == "" {
		s.network = dir.NetworkFile()
	}
	if config.Network, err = node.ReadNetwork(s.network); errors.Is(err, fs.ErrNotExist) {
		return config, fail(exitUsage, err, "join a network with --network FILE, or start one with `lanternet network init`")
	}
	return config, err
}

// endpointFile returns the flags that say where the node is, or nil if none was given.
// Without them its next start would guess, and behind NAT guess wrong.
func (s *settings) endpointFile() ([]byte, error) {
	if !s.flags.Changed("endpoint") && !s.flags.Changed("api-url") {
		return nil, nil
	}
	return toml.Marshal(map[string]string{"endpoint": s.endpoint, "api-url": s.apiURL})
}

// applyFile is apply for a file, which may be missing.
func (s *settings) applyFile(path string) error {
	saved, err := textfile.Read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err // A disk's error may pass, so it is no bad usage.
	}
	if err := s.apply(saved); err != nil {
		const hint = "the settings are the flags that `lanternet node --help` lists"
		return fail(exitUsage, fmt.Errorf("%s: %w", path, err), hint)
	}
	return nil
}

// apply sets the flags that a settings file names, and that the command line has not set.
func (s *settings) apply(saved []byte) error {
	var file map[string]any
	if err := toml.Unmarshal(saved, &file); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(file)) {
		flag := s.flags.Lookup(name)
		if flag == nil {
			return fmt.Errorf("unknown setting %q", name)
		}
		values := []any{file[name]}
		if list, ok := file[name].([]any); ok && flag.Value.Type() == "stringArray" {
			values = list
		}
		for _, value := range values {
			text, ok := value.(string)
			if !ok {
				return fmt.Errorf("%s must be text in quotes", name)
			}
			if flag.Changed {
				continue
			}
			if err := flag.Value.Set(text); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func (s *settings) parse() (config node.Config, err error) {
	config = node.Config{Dir: node.Dir(s.dir), Endpoint: s.endpoint, APIURL: s.apiURL}
	if config.DiskBytes, err = parseSize(s.disk); err != nil {
		return config, fmt.Errorf("disk: %w", err)
	}
	if config.MailboxBytes, err = parseSize(s.mailbox); err != nil {
		return config, fmt.Errorf("mailbox: %w", err)
	}
	if s.mailbox != "" && config.MailboxBytes < gateway.LeastMailbox {
		return config, fmt.Errorf("mailbox: %q is under %dKiB, which a gateway needs for its keys", s.mailbox, gateway.LeastMailbox>>10)
	}
	if config.Bandwidth, err = parseRate(s.bandwidth); err != nil {
		return config, fmt.Errorf("bandwidth: %w", err)
	}
	if config.Router, err = parseRouter(s.router); err != nil {
		return config, fmt.Errorf("router: %w", err)
	}
	for _, seed := range s.seeds {
		contact, err := parseContact(seed)
		if err != nil {
			return config, fmt.Errorf("seed: %w", err)
		}
		config.Seeds = append(config.Seeds, contact)
	}
	if s.api == "off" {
		return config, errors.New("every node must serve applications, since a reader has to hear from over two thirds of its section")
	}
	if err := s.checkAddresses(); err != nil {
		return config, err
	}
	if host, _, _ := net.SplitHostPort(s.admin); s.admin != "off" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return config, fmt.Errorf("admin: %q is not a loopback address and port, and anyone who reaches it can use it", s.admin)
	}
	if (s.tlsCert == "") != (s.tlsKey == "") {
		return config, errors.New("tls-cert and tls-key: give both or neither")
	}
	return config, nil
}

// checkStart refuses settings that are well formed, but with which the node can never start.
func (s *settings) checkStart(config node.Config) error {
	if err := s.checkPorts(); err != nil {
		return fail(exitUsage, err, "give each a port of its own")
	}
	err := config.Dir.CheckNetwork(config.Network)
	if errors.Is(err, node.ErrOtherNetwork) {
		return fail(exitUsage, err, "leave out the setting `network`, or give this network another --dir")
	}
	return err
}

func (s *settings) listen(config *node.Config) (err error) {
	config.Peers, err = net.Listen("tcp", s.peers)
	if err == nil {
		config.API, err = rawio.Listen(s.api)
	}
	if err == nil && s.admin != "off" {
		config.Admin, err = net.Listen("tcp", s.admin)
	}
	return err
}

func parseRouter(text string) (*router.Router, error) {
	switch text {
	case "off":
		return nil, nil
	case "auto":
		return router.New(nil), nil
	}
	description, err := url.Parse(text)
	if err != nil || description.Scheme != "http" {
		return nil, fmt.Errorf("%q is not auto, off or a URL such as http://192.168.1.1:5000/rootDesc.xml", text)
	}
	return router.New(description), nil
}

func parseContact(text string) (contact chain.Contact, err error) {
	key, endpoint, _ := strings.Cut(text, "@")
	contact.Endpoint = endpoint
	if checkEndpoint(endpoint) != nil || contact.Key.UnmarshalText([]byte(key)) != nil {
		return contact, fmt.Errorf("%q is not key@host:port, as `lanternet status` prints it", text)
	}
	return contact, nil
}

func formatContact(contact chain.Contact) string {
	return contact.Key.String() + "@" + contact.Endpoint
}
