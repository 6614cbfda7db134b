package lockholder

// HasRefusals reports whether a caller may have to be refused, which only this Killer knows.
func (k *Killer) HasRefusals() bool {
	return k.IsInitAHolder() || k.hasRefusals.Load() || len(k.listUnreleased()) > 0
}
