package seat

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// EpochResult is an epoch result, and the replica that signed it.
type EpochResult struct {
	seatwire.EpochResult
	By place.Certificate
}

// portState is how one port has been treating the seat.
type portState struct {
	refusal  error     // It is seatwire.Unseated or seatwire.Unproved if the last direct call met that, and otherwise nil.
	inquired time.Time // The last inquiry began then.
}

// Stand names the epochs of the seat's last claims. Each replica that turns the seat away is then asked for its epoch results on those.
func (c *Client) Stand(epochs []uint64) {
	c.stood.Set(slices.Compact(slices.Sorted(slices.Values(epochs))))
}

// EpochResultsOn asks every replica for its epoch result on an epoch, and returns those that come in time. They do not go into the news.
func (c *Client) EpochResultsOn(ctx context.Context, epoch uint64) []EpochResult {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	epochResults := make([]EpochResult, len(c.config.Ports))
	var inquiries sync.WaitGroup
	for i, address := range c.config.Ports {
		if address != NoPort {
			inquiries.Go(func() {
				if epochResult, by, err := c.caller.Inquire(ctx, address, epoch); err == nil {
					epochResults[i] = EpochResult{epochResult, by}
				}
			})
		}
	}
	inquiries.Wait()
	return slices.DeleteFunc(epochResults, func(r EpochResult) bool { return r.By.Place == 0 })
}

// noteRefusal takes the result of a direct call, with the lock held, and returns News.Refusal.
func (c *Client) noteRefusal(port int, err error) (refusal error) {
	c.portStates[port].refusal = nil
	for _, why := range []error{seatwire.Unproved, seatwire.Unseated} {
		if errors.Is(err, why) {
			c.portStates[port].refusal = why
		}
		if slices.ContainsFunc(c.portStates, func(d portState) bool { return errors.Is(d.refusal, why) }) {
			refusal = why
		}
	}
	return refusal
}

// inquire asks for epoch results, if the port has turned the seat away. It goes on doing so after
// every refusal, though seldom, since an earlier answer may have come from the thief of an old key.
func (c *Client) inquire(ctx context.Context, port int) {
	epochs, _ := c.stood.Get()
	c.mu.Lock()
	d := &c.portStates[port]
	due := len(epochs) > 0 && d.refusal != nil && time.Since(d.inquired) >= callPatience
	if due {
		d.inquired = time.Now()
	}
	c.mu.Unlock()
	if !due {
		return
	}
	for _, epoch := range epochs {
		c.askForEpochResult(ctx, port, epoch)
	}
	c.askForKeys(ctx, port)
}

// askForKeys finds out whether any epoch result was signed with a key that has been replaced, and drops those that were.
func (c *Client) askForKeys(ctx context.Context, port int) {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	keys := c.caller.InquireKeys(ctx, c.config.Ports[port])

	c.mu.Lock()
	defer c.mu.Unlock()
	news, _ := c.news.Get()
	news.Keys = c.caller.Learn(keys) // Another inquiry may have brought more since.
	news.EpochResults = slices.DeleteFunc(slices.Clone(news.EpochResults), func(r EpochResult) bool { return news.Keys.Refuses(r.By) })
	c.news.Set(news)
}

func (c *Client) askForEpochResult(ctx context.Context, port int, epoch uint64) {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	epochResult, by, err := c.caller.Inquire(ctx, c.config.Ports[port], epoch)
	if err != nil {
		c.log.Debug("an inquiry brought no epoch result", "replica", c.config.Ports[port], "error", err)
		return
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	news, _ := c.news.Get()
	wanted, _ := c.stood.Get()
	others := slices.DeleteFunc(slices.Clone(news.EpochResults), func(r EpochResult) bool {
		on := r.Outcome.Inbox.Epoch
		return r.By.Place == by.Place && (on == epoch || !slices.Contains(wanted, on))
	})
	news.EpochResults = append(others, EpochResult{epochResult, by})
	c.news.Set(news)
}
