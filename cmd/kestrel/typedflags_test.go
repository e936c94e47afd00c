package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// offline is a terminal with no chain.
func offline(t *testing.T) *terminal {
	t.Parallel()
	kestrel, err := os.Executable()
	must(t, err)
	return &terminal{t: t, ctx: t.Context(), dir: t.TempDir(), env: append(os.Environ(), "kestrel="+kestrel)}
}

func TestFilesAreReadAsWindowsSavesThem(t *testing.T) { // bug 613
	for name, encode := range map[string]func([]byte) ([]byte, error){
		"UTF-8": unicode.UTF8BOM.NewEncoder().Bytes, "UTF-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes,
	} {
		t.Run(name, func(t *testing.T) {
			term := offline(t)
			term.run(`$kestrel init --tls --replicas 127.0.0.1:7401; $kestrel key show cluster/treasury.key > address
				echo 'window = 777' > constants.toml; cp cluster/treasury.key cluster/replica1/treasury.key; cp constants.toml cluster/replica1
				cd cluster/replica1; sed -i 's/$/\r/' *.toml *.key *.crt *.pem credentials/* genesis/genesis.json`)
			for _, file := range []string{
				"config.toml", "constants.toml", "treasury.key", "tls.key", "tls.crt", "ca.pem", "credentials/replica.key", "credentials/certificate.json", "genesis/genesis.json",
			} {
				path := filepath.Join(term.dir, "cluster/replica1", file)
				text, err := os.ReadFile(path)
				must(t, err)
				text, err = encode(text)
				must(t, err)
				must(t, os.WriteFile(path, text, 0o600))
			}
			term.run(`cd cluster/replica1; test $($kestrel key show treasury.key) = $(cat ../../address)
				$kestrel init --dir again --replicas 127.0.0.1:7401 --constants constants.toml --tls-cert tls.crt --tls-key tls.key --ca ca.pem
				cat again/genesis/genesis.json`, `"window": 777`)
			// It opens its ports only once it has read every file.
			term.fail("cd cluster/replica1; $kestrel replica --config config.toml --listen nowhere", "choose a free address")
			term.fail("$kestrel generations --ca cluster/replica1/ca.pem --replicas http://r1.example:7401", "without TLS")
		})
	}
}

func TestListsMayHaveSpacesAndALastComma(t *testing.T) { // bug 613
	offline(t).run(`$kestrel init --replicas ' 127.0.0.1:7401, 127.0.0.1:7402, ' --replicas 127.0.0.1:7403 --set 'window = 777'; cat cluster/replica1/{config.toml,genesis/genesis.json}`,
		"peers = ['127.0.0.1:7501', '127.0.0.1:7502', '127.0.0.1:7503']", `"window": 777`)
}

func TestATildeInSettingsIsRefusedHoweverTheFileIsNamed(t *testing.T) { // bug 608
	term := offline(t)
	term.run(`$kestrel init --replicas 127.0.0.1:7401; sed -i "s|^data_dir.*|data_dir = '~/data'|" cluster/replica1/config.toml`)
	for _, config := range []string{"config.toml", "./config.toml", "$PWD/config.toml"} {
		term.fail("cd cluster/replica1; $kestrel replica --listen nowhere --config "+config, `data_dir cannot be "~/data"`)
	}
}

func TestAnEmptyPathIsNotTheWorkingDirectory(t *testing.T) { // bug 640
	term := offline(t)
	term.run(`$kestrel init --replicas 127.0.0.1:7401; cd cluster/replica1; sed "s|^data_dir.*|data_dir = ''|" config.toml > empty.toml`)
	for _, settings := range []string{"empty.toml", "config.toml --data-dir ''"} {
		term.fail("$kestrel replica --listen nowhere --config cluster/replica1/"+settings, "data_dir", "is not set")
	}
	term.fail("$kestrel backup --genesis cluster/genesis cluster/replica1/data ''", "is empty")
}

func TestADevnetRefusesFlagsThatAskForAnotherChain(t *testing.T) { // bug 614
	term := offline(t)
	term.run("$kestrel init --dir devnet --replicas 127.0.0.1:7401 --set window=777; echo other > guest.elf")
	for flag, value := range map[string]string{"--guest": "guest.elf", "--set": "window=778", "--name": "other", "--port": "401", "--validators": "2"} {
		term.fail("timeout 20 $kestrel devnet "+flag+" "+value, flag+" asks for another")
	}
	// The flags are looked at in their order, and only the last differs.
	term.fail("timeout 20 $kestrel devnet --port 7401 --set window=777 --funds 5 --guest guest.elf", "--funds has no effect", "--guest asks for another")
}

func TestADrillRefusesBlocksThatNoReplicaCanCarry(t *testing.T) { // bug 614
	offline(t).fail(`printf '[chain]\nblock_moves = 1000000\n' > big.toml; timeout 20 $kestrel drill big.toml`, "line 2", "a replica can carry at most")
}

func TestHelpIsACommand(t *testing.T) { // bug 614
	offline(t).run("$kestrel help; $kestrel help recover", "For operators:", "--authority-key")
}

func TestNoEmptyOrOddArgumentIsReadAsSomethingElse(t *testing.T) { // bug 2039
	term := startHourlyChainWith(t, withNewRules)
	shop, pay := term.shop()
	id := anID.FindString(term.run(pay))
	term.run("kestrel receipt " + id + " --out paid.json")
	term.run("export KESTREL_WAIT=1; kestrel status && kestrel status --mine") // bug 2366
	for command, complaint := range map[string]string{
		`kestrel status "" --wait`:                  "it is empty",
		`kestrel status " "`:                        "it is empty",
		"kestrel status --wait":                     "follows one move",
		"kestrel status --wait " + shop:             "follows one move",
		"kestrel status --mine " + id:               "take no id",
		pay + ` --anew --orders-dir ""`:             "is empty",
		`kestrel receipt --order "" ` + id:          "is empty",
		"kestrel balance --chain $(printf %064d 0)": "all zeros",
		`kestrel verify paid.json --roster "" --chain $(cat treasury.key.orders/chain)`: "is empty",
	} {
		if out, said, err := term.try(command); err == nil || !strings.Contains(said, complaint) {
			t.Errorf("%s: %v\n%s\n%s", command, err, out, said)
		}
	}
	sent := term.run(`kestrel call 0010000 0x10 08 --argument 0100 --print | cut -d'"' -f4 | base64 -d | od -An -v -tx1 | tr -d ' \n'`)
	term.expect("the call", sent, []string{"6400000000000000", "1027000000000000" + "1000000000000000" + "0800000000000000"})
}

func TestNoOutputReplacesAKey(t *testing.T) { // bug 2195
	term := startChain(t)
	id := anID.FindString(term.run("kestrel pay " + term.payroll(1) + " 2"))
	for _, command := range []string{"kestrel receipt " + id, "kestrel payout rows.csv"} {
		for _, key := range []string{"shop.key", "treasury.key"} {
			term.fail(command+" --out "+key, "overwrite")
		}
	}
}
