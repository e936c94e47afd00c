package applied

// HasKernel reports whether the next block's guest is the kernel.
func (a *Chain) HasKernel() bool {
	a.RLock()
	defer a.RUnlock()
	return a.Ledger.Constants().Kernel()
}
