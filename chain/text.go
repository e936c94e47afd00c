package chain

// Ids are written in hexadecimal, like hashes. Keys are written as addresses.

func (id ID) String() string { return Hash(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return Hash(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error { return (*Hash)(id).UnmarshalText(text) }

func (id MoveID) String() string { return Hash(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id MoveID) MarshalText() ([]byte, error) { return Hash(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *MoveID) UnmarshalText(text []byte) error { return (*Hash)(id).UnmarshalText(text) }
