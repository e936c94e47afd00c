package consensus

import "time"

// AfterOutage reports whether a majority has been down since the position's era began.
func (p Position) AfterOutage() bool { return p.Outages() != p.Era()<<(eraShift-outageShift) }

// EraBegan is about when the loss was accepted that began the position's era.
func (p Position) EraBegan() time.Time { return time.Unix(firstEraAt+int64(p.Era()), 0) }
