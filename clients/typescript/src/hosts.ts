// A name may list several hosts. One of them is written `voters:50051 at 10.0.0.7`, and its certificate is still checked
// against the name.
import { promises as dns } from "node:dns";
import { once } from "node:events";
import { connect } from "node:net";

const CONNECT_MILLIS = 5_000;

export function split(text: string): { address: string; name: string; port: number; ip?: string } {
  const [address, ip] = text.split(" at ") as [string, string?];
  return { address, name: address.replace(/^\[|\]?:\d+$/g, ""), port: Number(address.split(":").at(-1)), ip };
}

/** None unless the address has several. If its name is unknown, the connection to the address itself says so. */
export async function hostsOf(address: string): Promise<string[]> {
  const found = await dns.lookup(split(address).name, { all: true }).catch(() => []);
  const hosts = new Set(found.map((host) => `${address} at ${host.address}`));
  return hosts.size > 1 ? [...hosts] : [];
}

/** gRPC never gives up on a machine that is off, and its attempt would keep the process alive for minutes. */
export async function accepts(host: string, closing: AbortSignal): Promise<boolean> {
  const { ip, port } = split(host);
  const socket = connect({ host: ip, port, timeout: CONNECT_MILLIS });
  socket.once("timeout", () => socket.destroy(new Error("no answer")));
  try {
    await once(socket, "connect", { signal: closing });
    return true;
  } catch {
    return false;
  } finally {
    socket.destroy();
  }
}

/** A list that a user can give, and after it any hosts. */
export function describe(hosts: readonly string[]): string {
  const all = hosts.map(split);
  const list = [...new Set(all.map(({ address }) => address))].join(",");
  const ips = all.flatMap(({ ip }) => ip ?? []);
  return ips.length > 0 ? `${list} (at ${ips.join(", ")})` : list;
}
