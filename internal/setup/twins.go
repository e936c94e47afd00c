package setup

import (
	"fmt"
	"net"
	"strconv"
)

// Each seat gets two validators with one playing key, so that either can fail and no withdrawal waits. See journal/two-validators.md.

// TwinOffset is how far above its validator's port a twin listens, unless it is given an address. Both can then be tried on one machine.
const TwinOffset = 50

// TwinListen is the address of a twin whose machine is not known. Only that machine reaches it.
func TwinListen(validator string) string {
	_, port, _ := splitAddr(validator)
	if port+TwinOffset < 1<<16 {
		port += TwinOffset
	} else {
		port -= TwinOffset
	}
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

// twins lists the second validator of each seat.
func (l Layout) twins() (listings []Listing) {
	if !l.WithTwins {
		return nil
	}
	for i, validator := range l.Validators {
		twin := Listing{Name: fmt.Sprint("twin", i+1), Command: "validator", API: TwinListen(validator)}
		if i < len(l.Twins) {
			twin.API, twin.TLS = l.Twins[i], l.TLS != nil
		}
		listings = append(listings, twin)
	}
	return listings
}

func (l Layout) checkTwins() error {
	if len(l.Twins) > 0 && len(l.Twins) != len(l.Validators) {
		return fmt.Errorf("%d validators need as many twins, in the same order, not %d", len(l.Validators), len(l.Twins))
	}
	return nil
}
