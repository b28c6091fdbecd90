// Package router asks a home router to forward ports to this machine, by UPnP.
package router

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"time"

	"github.com/huin/goupnp"
	igd "github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/soap"
)

const (
	// lease outlasts a restart, and closes the port soon after a node has gone for good.
	lease = 20 * time.Minute
	// patience covers a search, which takes two seconds, and a slow router's answers.
	patience = 15 * time.Second
	// onlyPermanent is the error of a router that has no leases.
	onlyPermanent = 725
	// portTaken is the error for a port that is forwarded to another machine.
	portTaken = 718
	// So many ports are then tried, so far apart that a node's two do not meet.
	portTries, portStep = 8, 10
)

// Router is the router of this machine's network. It is not safe for concurrent use.
type Router struct {
	description *url.URL
	service     *goupnp.ServiceClient // nil until it is found, and after it has failed
}

// New returns the router whose device description is at a URL. With nil, it is searched for when first needed.
func New(description *url.URL) *Router { return &Router{description: description} }

// Open forwards a TCP port of the router to an address inside, and returns the address outside.
// The port is the same unless that is taken. Open must be repeated well within the lease.
func (r *Router) Open(ctx context.Context, inside netip.AddrPort) (outside netip.AddrPort, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var services []goupnp.ServiceClient
	if r.service != nil {
		services = append(services, *r.service)
	} else {
		services, err = r.search(ctx)
	}
	r.service, err = nil, errors.Join(errors.New("no router answers UPnP"), err)
	for _, service := range services { // a router may have several lines, of which one is up
		if outside, err = open(ctx, &service, inside); err == nil {
			r.service = &service
			break
		}
	}
	return outside, err
}

func (r *Router) search(ctx context.Context) (services []goupnp.ServiceClient, err error) {
	var devices []*goupnp.RootDevice
	if r.description == nil {
		var found []goupnp.MaybeRootDevice
		found, err = goupnp.DiscoverDevicesCtx(ctx, igd.URN_WANConnectionDevice_1) // later versions answer too
		for _, answer := range found {
			devices = append(devices, answer.Root)
		}
	} else {
		var device *goupnp.RootDevice
		device, err = goupnp.DeviceByURLCtx(ctx, r.description)
		devices = append(devices, device)
	}
	for _, device := range devices {
		for _, kind := range []string{igd.URN_WANIPConnection_2, igd.URN_WANIPConnection_1, igd.URN_WANPPPConnection_1} {
			if device != nil {
				offered, _ := goupnp.NewServiceClientsFromRootDevice(device, r.description, kind) // most have one kind
				services = append(services, offered...)
			}
		}
	}
	return services, err
}

// connection is what the three kinds of service have in common.
type connection interface {
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
	AddPortMappingCtx(ctx context.Context, remote string, port uint16, protocol string, insidePort uint16, inside string, enabled bool, name string, seconds uint32) error
}

func open(ctx context.Context, service *goupnp.ServiceClient, inside netip.AddrPort) (netip.AddrPort, error) {
	var c connection = &igd.WANIPConnection1{ServiceClient: *service}
	switch service.Service.ServiceType {
	case igd.URN_WANIPConnection_2:
		c = &igd.WANIPConnection2{ServiceClient: *service}
	case igd.URN_WANPPPConnection_1:
		c = &igd.WANPPPConnection1{ServiceClient: *service}
	}
	text, err := c.GetExternalIPAddressCtx(ctx)
	ip, _ := netip.ParseAddr(text)
	if err != nil || !ip.IsValid() || ip.IsUnspecified() {
		return netip.AddrPort{}, errors.Join(errors.New("the router gives no address of its own"), err)
	}
	port := inside.Port()
	err = forward(ctx, c, port, inside)
	for tries := 1; tries < portTries && faultOf(err) == portTaken; tries++ {
		port += portStep
		err = forward(ctx, c, port, inside)
	}
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("the router does not open port %d: %w", inside.Port(), err)
	}
	return netip.AddrPortFrom(ip, port), nil
}

func forward(ctx context.Context, c connection, port uint16, inside netip.AddrPort) error {
	add := func(seconds uint32) error {
		to := inside.Addr().String()
		return c.AddPortMappingCtx(ctx, "", port, "TCP", inside.Port(), to, true, "Lanternet", seconds)
	}
	err := add(uint32(lease.Seconds()))
	if faultOf(err) == onlyPermanent {
		return add(0)
	}
	return err
}

// faultOf returns the router's error code, or zero.
func faultOf(err error) int {
	if fault, ok := errors.AsType[*soap.SOAPFaultError](err); ok {
		return fault.Detail.UPnPError.Errorcode
	}
	return 0
}
