package main

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"

	"github.com/lanternet/lanternet/chain"
)

var hostName = regexp.MustCompile(`^[\w.-]+$`)

func validHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || hostName.MatchString(host)
}

func validPort(port string) bool {
	n, err := strconv.ParseUint(port, 10, 16)
	return err == nil && n > 0
}

// checkEndpoint refuses what others could not dial.
func checkEndpoint(text string) error {
	host, port, err := net.SplitHostPort(text)
	if err != nil || !validHost(host) || !validPort(port) {
		return fmt.Errorf("%q is not a host and port, such as node.example.org:%s with no http://", text, peerPort)
	}
	return checkLength(text)
}

// checkAPIURL refuses what applications could not call.
func checkAPIURL(text string) error {
	notAURL := fmt.Errorf("%q is not a URL, such as http://node.example.org:%s", text, apiPort)
	u, err := url.Parse(text)
	switch {
	case err != nil, u.Scheme != "http" && u.Scheme != "https", !validHost(u.Hostname()):
		return notAURL
	case u.Port() != "" && !validPort(u.Port()):
		return notAURL
	}
	return checkLength(text)
}

func checkLength(text string) error {
	if len(text) > chain.MaxEndpoint {
		return fmt.Errorf("%q has over %d bytes", text, chain.MaxEndpoint)
	}
	return nil
}

// checkListener refuses what no machine could listen on. The host may be left out, and the port may be 0 for any.
func checkListener(text string) error {
	host, port, err := net.SplitHostPort(text)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil || host != "" && !validHost(host) {
		return fmt.Errorf("%q is not an address to listen on, such as :%s or 127.0.0.1:%[2]s", text, peerPort)
	}
	return nil
}

// checkAddresses checks the form of a node's addresses, so that --check refuses what a start would.
func (s *settings) checkAddresses() error {
	for _, setting := range []struct {
		name, value string
		inUse       bool
		check       func(string) error
	}{
		{"endpoint", s.endpoint, s.endpoint != "", checkEndpoint},
		{"api-url", s.apiURL, s.apiURL != "", checkAPIURL},
		{"listen", s.peers, true, checkListener},
		{"api", s.api, true, checkListener},
		{"admin", s.admin, s.admin != "off", checkListener},
	} {
		if err := setting.check(setting.value); err != nil && setting.inUse {
			return fmt.Errorf("%s: %w", setting.name, err)
		}
	}
	return nil
}

// checkPorts refuses two listeners that would take the same address.
func (s *settings) checkPorts() error {
	listeners := []struct{ name, address string }{{"listen", s.peers}, {"api", s.api}, {"admin", s.admin}}
	for i, a := range listeners {
		for _, b := range listeners[i+1:] {
			if collide(a.address, b.address) {
				return fmt.Errorf("%s (%s) and %s (%s) have the same port", a.name, a.address, b.name, b.address)
			}
		}
	}
	return nil
}

// collide reports whether a process cannot listen on both of two addresses.
func collide(one, other string) bool {
	a, errA := net.ResolveTCPAddr("tcp", one)
	b, errB := net.ResolveTCPAddr("tcp", other)
	if errA != nil || errB != nil {
		return false
	}
	everywhere := func(ip net.IP) bool { return ip == nil || ip.IsUnspecified() }
	sameHost := everywhere(a.IP) || everywhere(b.IP) || a.IP.Equal(b.IP)
	return sameHost && a.Port == b.Port && a.Port != 0
}
