package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
	"github.com/kestrel-bridge/kestrel/internal/replica/keydir"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

type initCmd struct {
	Dir       string   `type:"path" default:"cluster" help:"Where to write a directory for each daemon."`
	Replicas  []string `required:"" env:"-" aliases:"replica" placeholder:"HOST:PORT" help:"Where clients will reach each replica."`
	Peers     []string `aliases:"peer" placeholder:"HOST:PORT" help:"Where the replicas will reach each other. By default, 100 ports higher."`
	SeatPorts []string `placeholder:"HOST:PORT" help:"Where seats will reach each replica. By default, 300 ports higher."`

	// Beacons becomes each replica's setting of that name. In a flood of a shared uplink a liar took half the escrow, and with a
	// beacon the lie gained no tick. There are none by default because the operator must supply the hosts. Name two for any ledger but
	// a trial. See journal/bugs/bug-112-one-uplink-before-most-replicas.md.
	Beacons []string `env:"-" placeholder:"HOST:PORT" help:"Hosts at other sites that will run kestrel beacon. Any chain but a trial needs them, or --without uplink."`

	Witnesses []string `aliases:"witness" env:"-" placeholder:"HOST:PORT" help:"Where each witness will listen, at other sites than the replicas. By default there is one at each beacon, or for a trial up to three beside the replicas, 600 ports higher."`

	// Without lets a chain for real money do without beacons. It is empty by default because a flood of a shared uplink can then let
	// a lie win. Give it only if no three replicas share an uplink. See journal/declared-trials.md.
	Without []string `env:"-" enum:"uplink" placeholder:"uplink" help:"State that no three replicas share an uplink, so that they need no beacon."`

	// These say which daemons the chain starts with. There are none by default because each needs an address. A chain needs an honest
	// validator to be safe, watchers for balances and verdicts (journal/verdicts.md), and providers for fast withdrawals, whose gain
	// is given beside withdrawCmd.Fast (journal/quotes.md). The other gains were not measured.
	Validators []string `aliases:"validator" placeholder:"HOST:PORT" help:"Where each validator will serve its status. Each gets a seat and one bond."`
	Twins      []string `aliases:"twin" env:"-" placeholder:"HOST:PORT" help:"The same for each seat's second validator, which has the same key. By default, 50 ports higher on its own loopback."`
	Watchers   []string `aliases:"watcher" env:"-" placeholder:"HOST:PORT" help:"Where each watcher will serve balances, verdicts and the explorer."`
	Providers  []string `aliases:"provider" env:"-" placeholder:"HOST:PORT" help:"Where each provider will serve its quotes. Each gets an account with the capital."`

	Owners []chain.Key `aliases:"owner" env:"-" placeholder:"ADDRESS" help:"Who owns each validator's seat and holds its stake. Without them, init draws owner1.key and so on."`

	// TLS lets a cluster on one machine be tried as a real one would run. The gain was not measured. It is off by default because
	// loopback has no path on which to forge an answer, and with it clients need the authority's certificate. Turn it on to rehearse a
	// deployment. See "TLS" in journal/paid-once.md.
	TLS bool `name:"tls" env:"-" help:"Use TLS even if every daemon is on loopback. On any other address it is always used."`

	// Certificates of your own let browsers open the wallet page, since they do not know the authority that init makes. The gain was
	// not measured. There are none by default because they must come from elsewhere. Give them if users will come with browsers. See
	// "TLS" in journal/paid-once.md.
	TLSCert []string `name:"tls-cert" env:"-" type:"existingfile" placeholder:"FILE" help:"Your own certificate chains, in PEM, which browsers need. Each daemon gets one that names its host. Without them, init issues its own."`
	TLSKey  []string `name:"tls-key" env:"-" type:"existingfile" placeholder:"FILE" help:"Their private keys, in the same order."`
	CA      []byte   `env:"-" type:"filecontent" placeholder:"FILE" help:"The certificate that vouches for those, if the system's roots do not."`

	// These, and Owners, keep secret keys off the machine that runs init. They are empty by default, and init then draws every key, so
	// that one command founds a chain. Give them if the operators do not all trust that machine. The gain was not measured, and no
	// journal entry covers these flags; journal/places.md and journal/owner.md say what the authority's key and an owner's can do.
	Authority     chain.Key   `group:"Keys made elsewhere, with kestrel key new:" env:"-" placeholder:"ADDRESS" help:"The key that certifies the replicas. Each replica's operator then makes a key, and gets a certificate from kestrel certify."`
	Treasury      chain.Key   `group:"Keys made elsewhere, with kestrel key new:" env:"-" placeholder:"ADDRESS" help:"The key that holds the funds."`
	ValidatorKeys []chain.Key `group:"Keys made elsewhere, with kestrel key new:" env:"-" placeholder:"ADDRESS" help:"The validators' keys, in their order."`
	ProviderKeys  []chain.Key `group:"Keys made elsewhere, with kestrel key new:" env:"-" placeholder:"ADDRESS" help:"The providers' keys, in their order."`

	// Trial lets a chain have quick blocks and no beacon, and start with no kestrel found. Beyond loopback it is off by default, because
	// a lie can then win. Turn it on only for play money. See journal/declared-trials.md.
	Trial *bool `negatable:"" aliases:"unsafe-timing" env:"-" help:"Found a trial, which is only for play money. It may have quick blocks and no beacon. By default a chain is one if all its addresses are on loopback."`

	chainFlags
	timedGuestFlag
}

// tls is nil if the operator leaves the choice to the addresses.
func (c *initCmd) tls() (*setup.TLS, error) {
	if len(c.TLSCert) != len(c.TLSKey) || c.CA != nil && len(c.TLSCert) == 0 {
		return nil, errors.New("each --tls-cert needs a --tls-key, and --ca needs both")
	}
	t := new(setup.TLS)
	if c.CA != nil {
		t.CA = textfile.Decode(c.CA)
	}
	for i := range c.TLSCert {
		chain, chainErr := textfile.Read(c.TLSCert[i])
		key, keyErr := textfile.Read(c.TLSKey[i])
		if err := errors.Join(chainErr, keyErr); err != nil {
			return nil, fmt.Errorf("reading a certificate: %w", err)
		}
		t.Pairs = append(t.Pairs, setup.KeyPair{Chain: chain, Key: key})
	}
	if !c.TLS && len(t.Pairs) == 0 {
		t = nil
	}
	return t, nil
}

func (c *initCmd) Run(context.Context) error {
	tls, err := c.tls()
	if err != nil {
		return err
	}
	err = echo.CheckBeacons(c.Beacons)
	if err != nil {
		return fmt.Errorf("--beacons: %w", err)
	}
	layout := setup.Layout{
		Replicas: c.Replicas, Peers: c.Peers, SeatPorts: c.SeatPorts, Beacons: c.Beacons, WithoutUplink: len(c.Without) > 0,
		Validators: c.Validators, WithTwins: true, Twins: c.Twins, Watchers: c.Watchers, Providers: c.Providers, TLS: tls,
	}
	plan, err := c.planFor(layout)
	if err != nil {
		return err
	}
	if rules := plan.Constants.Rules; rules < chain.DefaultRules && c.Scenario == "" && !layout.IsTrial(c.Trial) {
		return fmt.Errorf("no chain was founded: rules %d have faults that rules %d mend, so leave rules unset. For play money, add --trial", rules, chain.DefaultRules)
	}
	if c.needsBudget(layout, plan) {
		if err := params.CheckAbsence(plan.Constants, plan.Constants, layout.Hardware(), false); err != nil {
			return fmt.Errorf("no chain was founded: %w. For play money, add --trial", err)
		}
	}
	if layout.Witnesses, err = c.witnessesFor(layout, plan); err != nil {
		return fmt.Errorf("--witnesses: %w", err)
	}
	g, written, err := setup.Init(c.Dir, plan, layout)
	if err != nil {
		return err
	}
	fmt.Printf("Chain %s is in %s.\nCopy each directory to its machine, and start the daemon there:\n\n", g.ID(), c.Dir)
	for _, d := range slices.Concat(written.Replicas, written.Validators, written.Twins, written.Watchers, written.Providers, written.Witnesses) {
		fmt.Printf("  %-24s kestrel %s --config %s\n", d.API, d.Command, filepath.Join(d.Name, setup.ConfigFile))
	}
	for _, beacon := range c.Beacons {
		fmt.Printf("  %-24s kestrel beacon --listen %s\n", beacon, beacon[strings.LastIndex(beacon, ":"):])
	}
	if len(written.Twins) > 0 {
		fmt.Println("\nEach twin has the seat and the key of the validator with its number. Run the two at different sites, and either can fail.")
	}
	if layout.IsRehearsal() {
		fmt.Print("\nThe beacons are on loopback too, so this is a rehearsal. They must echo, but can show no flood of an uplink.\n")
	}
	explainWitnesses(g.Constants, written.Witnesses)
	c.explainStart(g.Trial, written.Replicas)
	b := plan.Constants.Bounds()
	wait := fmt.Sprintf("%d blocks of its epoch's close", plan.Constants.Window+b.DisputeBound)
	if plan.Constants.Pipelined() {
		wait = fmt.Sprintf("%d blocks of its request", b.RequestBound)
	}
	fmt.Printf("With links of a gigabit, a withdrawal is paid within %s. kestrel params shows the arithmetic, and what else it assumes.\n", wait)
	if g.Constants.GraceIsShort() {
		fmt.Printf("On this chain %s.\n", params.DescribeShortGrace(g.Constants))
	}
	c.explainKeys()
	fmt.Printf("Users' commands need:\n\n  export KESTREL_CHAIN=%s KESTREL_REPLICAS=%s", g.ID(), strings.Join(setup.URLs(written.Replicas), ","))
	if ca := c.caFile(); exists(ca) {
		fmt.Printf(" KESTREL_CA=%s", ca)
	}
	fmt.Println()
	switch {
	case !written.Replicas[0].TLS:
		fmt.Println("\nEvery daemon is on loopback, so the public ports speak plain text. For TLS, add --tls.")
	case len(c.TLSCert) == 0:
		fmt.Println("\nBrowsers do not know the authority that init made. For the wallet page, give your own certificates with --tls-cert.")
	}
	return nil
}

// planFor gives a real chain clocks in which a validator can recover, and the usual grace. It changes none that were typed.
func (c *initCmd) planFor(l setup.Layout) (setup.Plan, error) {
	base := cmp.Or(c.Preset, chain.DefaultPreset).Base()
	if l.IsTrial(c.Trial) {
		base = c.withEditionThatFits(base)
	}
	flags := c.withDefaultGuest(base)
	plan, err := flags.plan("kestrel", base, chain.DefaultPreset)
	for err == nil {
		var changed bool
		if base, changed, err = c.fitClocks(l, base, plan); err != nil || !changed {
			break
		}
		plan, err = flags.plan("kestrel", base, chain.DefaultPreset)
	}
	plan.Trial = c.Trial
	plan.Brought = setup.Brought{Authority: c.Authority, Treasury: c.Treasury, Validators: c.ValidatorKeys, Owners: c.Owners, Providers: c.ProviderKeys}
	return plan, err
}

// fitClocks changes the constants from which a plan was made, if that lacks time for a recovery or for the usual grace.
// A longer window lets more epochs go unrecorded, which lengthens the recovery a little in turn.
func (c *initCmd) fitClocks(l setup.Layout, base chain.Constants, p setup.Plan) (_ chain.Constants, changed bool, _ error) {
	if c.needsBudget(l, p) {
		// If the absence budget was typed, Run refuses it.
		if more := params.AbsenceLacking(p.Constants, p.Constants, l.Hardware(), false); more > 0 {
			changed = p.Constants.AbsenceBudget == base.AbsenceBudget
			base.AbsenceBudget, base.Window = base.AbsenceBudget+more, base.Window+more
			return base, changed, nil
		}
	}
	lengthens, err := c.lengthensWindow(p.Constants, l.IsTrial(c.Trial))
	if lengthens {
		base.Window = p.Constants.WithUsualGrace().Window
	}
	return base, lengthens, err
}

// needsBudget is false for a trial, and for a chain whose blocks are too quick for any other, which setup.Init gives as the cause.
func (c *initCmd) needsBudget(l setup.Layout, p setup.Plan) bool {
	return !l.IsTrial(c.Trial) && seatwire.CheckTiming(p.Constants) == nil
}

// explainStart says how the chain comes to make its first block.
func (c *initCmd) explainStart(trial bool, replicas []setup.Listing) {
	if trial {
		if c.Trial == nil {
			fmt.Print("\nEvery address is on loopback, so the chain is taken for a trial; --no-trial makes a real one.")
		}
		fmt.Print("\nThis chain is a trial. It is only for play money, and the promises do not hold on it.\n" +
			"It begins once every replica has started on the data directory that is written here. On any others, it needs:\n")
	} else {
		fmt.Print("\nOnce every replica has started, found the chain:\n")
	}
	key := filepath.Join(c.Dir, setup.AuthorityKey)
	if c.Authority != (chain.Key{}) {
		key = "FILE"
	}
	fmt.Printf("\n  kestrel found --authority-key %s --replicas %s", key, strings.Join(setup.URLs(replicas), ","))
	if ca := c.caFile(); exists(ca) {
		fmt.Printf(" --ca %s", ca)
	}
	fmt.Print("\n\n")
}

func (c *initCmd) caFile() string { return filepath.Join(c.Dir, setup.GenesisDir, setup.CAFile) }

// explainKeys says which secrets were written, and which their owners must add.
func (c *initCmd) explainKeys() {
	fmt.Println()
	if c.Treasury == (chain.Key{}) {
		fmt.Printf("The chain's money is held by %s. Keep it secret, like each daemon's key.\n", filepath.Join(c.Dir, setup.TreasuryKey))
	}
	if len(c.Validators) > 0 && len(c.Owners) == 0 {
		fmt.Printf("The seats' stakes are held by %s. No daemon needs those, so keep them offline.\n", filepath.Join(c.Dir, "owner*.key"))
	}
	if c.Authority == (chain.Key{}) {
		fmt.Printf("Once the chain has begun, move %s and %[1]s.issued offline, and keep a copy. They replace a replica's key, and recover from lost disks.\n", filepath.Join(c.Dir, setup.AuthorityKey))
	} else {
		fmt.Printf("Each replica needs a key from its operator, and a certificate from the authority:\n\n"+
			"  kestrel key new credentials/%s\n"+
			"  kestrel certify ADDRESS --replica N --of %d --generation 1 --authority-key FILE > credentials/%s\n\n",
			keydir.KeyFile, len(c.Replicas), keydir.CertificateFile)
	}
	if len(c.ValidatorKeys)+len(c.ProviderKeys) > 0 {
		fmt.Println("The operator of a validator or a provider whose key you gave saves it in the file that its config.toml names, and likewise for a twin.")
	}
}

// chainFlags describe a new chain.
type chainFlags struct {
	presetFlag
	Name       string            `help:"The chain's name."`
	Constants  []byte            `type:"filecontent" placeholder:"FILE" help:"A TOML file of constants, as in a scenario's [chain]."`
	Set        map[string]string `placeholder:"KEY=VALUE" help:"One constant, as that file would have it: block_time=500ms, or money in cents."`
	Funds      uint64            `type:"dollars" default:"100000000.00" help:"The dollars that the treasury's key holds on the ledger, and again in Kestrel."`
	OwnerFunds uint64            `type:"dollars" default:"100.00" help:"The dollars that each seat's owner holds on the ledger, for the fees and tips of replacing its playing key."`
	Capital    uint64            `type:"dollars" default:"1000000.00" help:"The dollars that each provider holds on the ledger."`
	guestFlag
	callDataFlag

	Kernel *bool `negatable:"" env:"-" help:"Have the kernel as the guest, so that anyone can deploy applications. That is the default wherever the constants allow it."`

	// These give a chain the users and liars that kestrel load and kestrel attack play. They are off by default because anyone can
	// work out those keys, so use them only for tests. No gain was measured. There is a run with Seed, Accounts and Dishonest in
	// journal/old/scale.md.
	Scenario  string `group:"For tests; anyone can work out these keys:" type:"existingfile" help:"Take the constants, the users and the dishonest validators from this scenario."`
	Seed      uint64 `group:"For tests; anyone can work out these keys:" default:"1" help:"The seed of the keys, for kestrel load and kestrel attack."`
	Accounts  int    `group:"For tests; anyone can work out these keys:" help:"Funded users."`
	Dishonest int    `group:"For tests; anyone can work out these keys:" help:"Seats for attackers."`
}

// withEditionThatFits lets a trial have constants that leave no room for votes, such as a window that barely outlasts the budgets.
func (f chainFlags) withEditionThatFits(base chain.Constants) chain.Constants {
	older := base
	older.Rules = chain.ProgressRules
	_, unsuited := f.constants(base, chain.DefaultPreset)
	if _, err := f.constants(older, chain.DefaultPreset); unsuited == nil || err != nil || f.Scenario != "" {
		return base
	}
	fmt.Fprintf(os.Stderr, "This trial has rules %d, with no votes and no applications, because its constants do not suit rules %d: %v.\n", older.Rules, base.Rules, unsuited)
	return older
}

// withDefaultGuest decides for the kernel, unless a flag names another guest, or constants that the kernel cannot have.
func (f chainFlags) withDefaultGuest(base chain.Constants) chainFlags {
	plain, err := f.constants(base, chain.DefaultPreset)
	if err != nil || f.Kernel != nil || f.Guest != nil || f.Scenario != "" || !plain.Has(chain.Applications) || !plain.Continuous() {
		return f
	}
	withKernel := f
	withKernel.Kernel = new(true)
	if _, err := withKernel.constants(base, chain.DefaultPreset); err != nil {
		fmt.Fprintf(os.Stderr, "This chain has the built-in guest, and takes no applications, because its constants do not suit the kernel: %v.\n", err)
		return f
	}
	return withKernel
}

// constants applies the flags to those that hold otherwise. A preset fills in what follows from them, and changes nothing that was typed, even a 0.
func (f chainFlags) constants(c chain.Constants, preset chain.Preset) (chain.Constants, error) {
	voted := c.Voting()
	if err := f.override(&c); err != nil {
		return c, err
	}
	if preset != "" {
		c.MoveLifetime = c.UsualLifetime()
	} else if !voted {
		c = c.WithVotes()
	}
	c = cmp.Or(f.Preset, preset).Fill(c)
	if f.Kernel != nil && *f.Kernel {
		c = c.WithKernel()
	}
	if err := f.override(&c); err != nil {
		return c, err
	}
	return c, c.Validate()
}

// plan takes the name, the constants and the preset that hold unless the flags say otherwise.
func (f chainFlags) plan(name string, constants chain.Constants, preset chain.Preset) (setup.Plan, error) {
	p := setup.Plan{
		Name: cmp.Or(f.Name, name), Constants: constants, Guest: f.elf(), CallData: f.CallData, Funds: f.Funds, OwnerFunds: f.OwnerFunds, Capital: f.Capital,
	}
	if f.Kernel != nil && *f.Kernel && f.Guest != nil {
		return p, errors.New("--kernel and --guest each name the guest; give one, and deploy applications on the kernel with kestrel app deploy")
	}
	users, attackers := f.Accounts, attack.Plan{Seed: f.Seed, Dishonest: f.Dishonest}
	if f.Scenario != "" {
		s, err := scenario.Read(f.Scenario, scenario.Guest{Given: f.Guest != nil || f.Kernel != nil && !*f.Kernel})
		if err != nil {
			return p, err
		}
		p.Constants, preset, users, attackers = s.Chain, "", s.Accounts, s.AttackPlan()
	}
	var err error
	if p.Constants, err = f.constants(p.Constants, preset); err != nil {
		return p, err
	}
	p.Guest = f.elfFor(p.Constants)
	if users < 0 || users > abi.MaxAccounts || attackers.Dishonest < 0 {
		return p, fmt.Errorf("there can be from 0 to %d accounts, and 0 or more dishonest validators", abi.MaxAccounts)
	}
	p.Users = load.Accounts(attackers.Seed, users)
	if attackers.Dishonest > 0 {
		p.Others = attackers.Accounts(p.Constants)
	}
	return p, nil
}

// override applies --constants and --set.
func (f chainFlags) override(c *chain.Constants) error {
	if err := scenario.ParseConstants(f.Constants, c); err != nil {
		return fmt.Errorf("--constants: %w", err)
	}
	for key, value := range f.Set {
		if err := scenario.SetConstant(c, key, value); err != nil {
			return fmt.Errorf("--set: %w", err)
		}
	}
	return nil
}
