package machine

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

// Load is the state in which a bare RV64IM program starts; see image.Load.
func Load(file []byte) (*State, trace.Program, error) { return stateOf(image.Load(file)) }

// Genesis is the first state of a chain; see image.Genesis.
func Genesis(file []byte, balances []uint64, assets ...chain.AssetNumber) (*State, trace.Program, error) {
	return stateOf(image.Genesis(file, balances, assets...))
}

func stateOf(m *image.Image, err error) (*State, trace.Program, error) {
	if err != nil {
		return nil, trace.Program{}, err
	}
	s := &State{registers: m.Registers}
	for _, segment := range m.Segments {
		s.Write(segment.Address, segment.Data)
	}
	return s, m.Program, nil
}
