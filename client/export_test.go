package client

import "github.com/lanternet/lanternet/internal/api/remote"

// TransportOver returns a transport whose calls go to a carrier.
func TransportOver(carrier remote.Carrier) *Transport { return &Transport{carrier: carrier} }
