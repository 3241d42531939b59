import { Kestrel } from "@kestrel/client";

const kestrel = new Kestrel(process.env.KESTREL_CONNECT ?? "127.0.0.1:50051");
for (let n = 1; n <= 7; n++) {
  const seat = `seat:D${n}`;
  const condition = { query: { tags: [seat] } };
  const result = await kestrel.append({ type: "SeatSold", tags: [seat, "fan:ed"] }, { condition });
  if (result.kind === "declined" && result.by === "rule") console.log(seat, "breaks", result.rule);
}
kestrel.close();
// seat:D7 breaks six-a-fan
