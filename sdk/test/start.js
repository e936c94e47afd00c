// A real devnet for one test. It needs Go and Linux.

import { execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { promisify } from 'node:util';

const root = new URL('..', import.meta.url);

/** Builds the program, and runs a devnet until the test ends. It tries ten ports from the first. */
export async function startDevnet(t, firstPort, ...more) {
  const dir = mkdtempSync(join(tmpdir(), 'kestrel-sdk-'));
  await promisify(execFile)('go', ['build', '-o', join(dir, 'kestrel'), '../cmd/kestrel'], { cwd: root });
  let devnet, nodes;
  t.after(async () => {
    if (devnet?.kill('SIGINT')) await once(devnet, 'exit');
    rmSync(dir, { recursive: true });
  });
  // If a port is taken, the devnet ends at once, and others are tried.
  for (let port = firstPort; port < firstPort + 100 && !nodes; port += 10) {
    const flags = ['--json', '--dir', join(dir, `${port}`), '--port', port, ...more];
    devnet = spawn(join(dir, 'kestrel'), ['devnet', ...flags], { stdio: ['ignore', 'pipe', 'inherit'] });
    const { value } = await createInterface(devnet.stdout)[Symbol.asyncIterator]().next();
    nodes = value && JSON.parse(value);
  }
  return nodes;
}
