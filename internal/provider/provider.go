// Package provider buys withdrawals.
package provider
