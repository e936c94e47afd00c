package chain

// Keys and ids are written in hexadecimal, like hashes.

func (k Key) String() string { return Hash(k).String() }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return Hash(k).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error { return (*Hash)(k).UnmarshalText(text) }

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
