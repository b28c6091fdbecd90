package node

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/router"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// publicAnchor is an address kept for documentation. The machine below sends nothing, so it is never dialled.
const publicAnchor = "192.0.2.1:7420"

// homeRouter is a UPnP gateway on loopback.
type homeRouter struct {
	service string
	// refuses returns the error with which it answers a request for a lease, or zero.
	refuses func(seconds int) int
	// takesOwn says that another machine at home has the ports on which the node listens.
	takesOwn bool

	mu        sync.Mutex
	address   string
	forwarded map[string]string // by the port outside
}

func (h *homeRouter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h.mu.Lock()
	defer h.mu.Unlock()
	urn := "urn:schemas-upnp-org:service:" + h.service
	if r.Method == http.MethodGet {
		fmt.Fprintf(w, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><deviceList><device><serviceList><service>
			<serviceType>%s</serviceType><controlURL>/control</controlURL></service></serviceList></device></deviceList></device></root>`, urn)
		return
	}
	var request struct {
		Body struct {
			AddPortMapping struct {
				NewExternalPort, NewInternalPort, NewInternalClient, NewProtocol string
				NewLeaseDuration                                                 int
			}
		}
	}
	xml.NewDecoder(r.Body).Decode(&request)
	add, action, body, fault := request.Body.AddPortMapping, r.Header.Get("SOAPAction"), "", 401
	switch {
	case action == `"`+urn+`#GetExternalIPAddress"`:
		body, fault = "<Response><NewExternalIPAddress>"+h.address+"</NewExternalIPAddress></Response>", 0
	case action == `"`+urn+`#AddPortMapping"` && add.NewProtocol == "TCP":
		if h.takesOwn && add.NewExternalPort == add.NewInternalPort {
			fault = 718
		} else if fault = h.refuses(add.NewLeaseDuration); fault == 0 {
			h.forwarded[add.NewExternalPort] = net.JoinHostPort(add.NewInternalClient, add.NewInternalPort)
		}
	}
	if fault != 0 {
		w.WriteHeader(http.StatusInternalServerError)
		body = fmt.Sprintf("<s:Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault>", fault)
	}
	fmt.Fprintf(w, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`, body)
}

func newHomeRouter(t *testing.T, service, address string, refuses func(int) int) (*homeRouter, *router.Router) {
	h := &homeRouter{service: service, address: address, refuses: refuses, forwarded: map[string]string{}}
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	description, _ := url.Parse(server.URL)
	return h, router.New(description)
}

func never(int) int { return 0 }

// whereabouts is a machine that only reports where it is told that it is.
type whereabouts chan core.Moved

func (w whereabouts) Flush(time.Time) core.Effects { return core.Effects{} }

func (w whereabouts) Step(_ time.Time, in core.Input) {
	if moved, ok := in.(core.Moved); ok {
		w <- moved
	}
}

// runAtHome runs a node on loopback, which is as private as any address.
func runAtHome(t *testing.T, config Config) (*Config, whereabouts, chan error) {
	var err error
	config.Peers, err = net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	config.API, err = net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	told, result := make(whereabouts, 8), make(chan error, 1)
	config.Dir, config.Seams.Recheck = Dir(t.TempDir()), 10*time.Millisecond
	config.Seams.Machine = func(c core.Config, _ kv.Store, _ time.Time) (core.Machine, error) {
		told <- core.Moved{Endpoint: c.Endpoint, API: c.API}
		return told, nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { result <- Run(ctx, config) })
	t.Cleanup(func() { cancel(); group.Wait() })
	return &config, told, result
}

func TestTheRoutersPortsAreOpenedAndItsAddressIsFollowed(t *testing.T) {
	for service, refuses := range map[string]func(int) int{
		"WANIPConnection:2":  never,
		"WANPPPConnection:1": never,
		"WANIPConnection:1":  func(seconds int) int { return min(seconds, 1) * 725 }, // it has no leases
	} {
		t.Run(service, func(t *testing.T) {
			home, r := newHomeRouter(t, service, "203.0.113.1", refuses)
			config, told, _ := runAtHome(t, Config{Network: networkAt(t, "public", publicAnchor), Router: r})
			for _, addresses := range [][2]string{{"203.0.113.1", "203.0.113.2"}, {"203.0.113.2", "203.0.113.2"}} {
				outside := strings.NewReplacer("127.0.0.1", addresses[0])
				want := core.Moved{Endpoint: outside.Replace(config.Peers.Addr().String()), API: "http://" + outside.Replace(config.API.Addr().String())}
				got := next(t, told)
				home.mu.Lock()
				for _, listener := range []net.Listener{config.Peers, config.API} {
					if _, port, _ := net.SplitHostPort(listener.Addr().String()); got != want || home.forwarded[port] != listener.Addr().String() {
						t.Errorf("the node is at %v, want %v, and the router forwards %v", got, want, home.forwarded)
					}
				}
				// The router restarts, with another address and no ports open.
				home.address, home.forwarded = addresses[1], map[string]string{}
				home.mu.Unlock()
			}
		})
	}
}

func TestAPrivateAddressIsAnErrorOnAPublicNetworkOnly(t *testing.T) {
	_, carriers := newHomeRouter(t, "WANIPConnection:1", "100.64.0.9", never)
	_, locked := newHomeRouter(t, "WANIPConnection:1", "203.0.113.1", func(int) int { return 606 })
	_, mute := newHomeRouter(t, "Printer:1", "", never)
	for want, config := range map[string]Config{
		"private: 127.0.0.1":    {},
		"private: 192.168.1.5":  {Endpoint: "192.168.1.5:7420"},
		"private: fd00::1":      {Endpoint: "[fd00::1]:7420"},
		"private: localhost":    {Endpoint: "localhost:7420"},
		"private: http://10.0.": {Endpoint: "203.0.113.1:7420", APIURL: "http://10.0.0.1:7421"},
		"private: 100.64.0.9":   {Router: carriers},
		"does not open port":    {Router: locked},
		"no router answers":     {Router: mute},
	} {
		config.Network = networkAt(t, "public", publicAnchor)
		_, _, result := runAtHome(t, config)
		if err := next(t, result); !errors.Is(err, ErrPrivate) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		config.Network = testNetwork(t, "local")
		_, told, _ := runAtHome(t, config)
		if at := next(t, told); config.Endpoint == "" && !strings.HasPrefix(at.Endpoint, "127.0.0.1:") {
			t.Errorf("on a local network the node is at %v", at)
		}
	}
}

func TestAnAnchorThatHasMovedListsItsNewAPI(t *testing.T) {
	const named, listening = "https://old.example", "http://127.0.0.1:"
	for _, c := range []struct{ filed, endpoint, want string }{
		{named, "", named}, {named, "10.0.0.1:7420", named}, {named, "10.0.0.2:7420", listening}, {"http://10.0.0.1:7421", "10.0.0.1:8420", listening},
	} {
		charter := networkAt(t, "local", "10.0.0.1:7420").Charter
		charter.Founders[0].API, charter.First.Anchors[0].API = c.filed, c.filed
		network, err := chain.NewNetwork(charter, quorum.Ed25519())
		must(t, err)
		at, err := newFinder(t.Context(), Config{Network: network, Endpoint: c.endpoint, Peers: listen(t), API: listen(t)}, charter.Founders[0].Key).find(t.Context())
		if err != nil || !strings.HasPrefix(at.API, c.want) {
			t.Errorf("%+v: it lists %q: %v", c, at.API, err)
		}
	}
}
