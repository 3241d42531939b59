import { Kestrel } from "@kestrel/client";
import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { test } from "node:test";
import { rootCertificates } from "node:tls";
import { authorities } from "../src/connection.js";

test("a path, DER or UTF-16 in place of the authority is refused at once", () => {
  const pem = rootCertificates[0]!;
  for (const ca of ["ca.pem", new X509Certificate(pem).raw, Buffer.from(pem, "utf16le")])
    assert.throws(() => new Kestrel("127.0.0.1:1", { tls: { ca } }), /no certificate in PEM/);
});

test("authorities may be joined without newlines, and with byte order marks", () => {
  const pems = rootCertificates.slice(0, 2);
  const joined = pems.map((pem) => "\ufeff" + pem.trim()).join("");

  const blocks = authorities(joined)
    .toString()
    .split(/^(?=-----BEGIN)/m)
    .slice(1);

  const serial = (pem: string) => new X509Certificate(pem).serialNumber;
  assert.deepEqual(blocks.map(serial), pems.map(serial));
});
