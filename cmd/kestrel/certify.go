package main

import (
	"context"
	"os"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
	"github.com/kestrel-bridge/kestrel/internal/replica/keydir"
)

type certifyCmd struct {
	Key        chain.Key `arg:"" help:"The address of the replica's key, as kestrel key new printed it for its operator."`
	Replica    uint8     `required:"" env:"-" help:"The replica's number."`
	Of         uint8     `default:"5" env:"-" help:"How many replicas the chain has."`
	Generation uint32    `required:"" env:"-" help:"1 for a replica's first key, and otherwise higher than any that has been issued for it."`
	authorityFlags

	// Grow lets a ledger gain replicas. It is off by default, since a mistyped --of would shut a replica out for good. Turn it on
	// only for the runbook's steps. See journal/growing.md.
	Grow bool `env:"-" help:"Let --of be more than the chain has now. Every replica must be stopped, and then given a new certificate."`
}

// Help is kong's hook for a longer description.
func (*certifyCmd) Help() string {
	return "It needs no network. It prints a certificate, which the replica's operator saves as " + keydir.CertificateFile + ", beside " + keydir.KeyFile + ". " +
		"Once a replica has started with it, the others refuse every lower generation for good. " +
		"It also keeps a copy beside the authority's key, from which kestrel recover learns of replaced keys."
}

func (c *certifyCmd) Run(ctx context.Context) error {
	authority, err := c.authority(ctx)
	if err != nil {
		return err
	}
	certificate := place.Certificate{Replicas: c.Of, Place: c.Replica, Generation: c.Generation, Key: c.Key}
	if err := certificate.CheckNumbers(); err != nil {
		return err
	}
	if certificate.Signature, err = signer.Sign(authority, certificate.ToSign()); err != nil {
		return err
	}
	add := c.record().Add
	if c.Grow {
		add = c.record().Grow
	}
	if err := add(certificate, signer.KeyOf(authority)); err != nil {
		return err
	}
	_, err = os.Stdout.Write(keydir.CertificateText(certificate, signer.KeyOf(authority)))
	return err
}
