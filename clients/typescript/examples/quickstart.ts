import { Fact, Kestrel } from "@kestrel/client";

const kestrel = new Kestrel(process.env.KESTREL_CONNECT ?? "127.0.0.1:50051");
for (const fan of ["fan:ada", "fan:bo"]) {
  const facts = { sold: Fact.exists({ types: ["SeatSold"], tags: ["seat:T1"] }) };
  const outcome = await kestrel.decide(facts, ({ sold }) =>
    sold ? { reject: "seat taken" } : { append: { type: "SeatSold", tags: ["seat:T1", fan], data: { price: 80 } } },
  );
  console.log(fan, outcome.kind);
}
kestrel.close();
