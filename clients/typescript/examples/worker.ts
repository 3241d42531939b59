import { Kestrel } from "@kestrel/client";

const kestrel = new Kestrel(process.env.KESTREL_CONNECT ?? "127.0.0.1:50051");
await kestrel.consumers.work("tickets", async ({ events, receipt }) => {
  const tickets = events.map(({ tags }) => {
    const order = tags.find((tag) => tag.startsWith("order:"));
    if (!order) throw new Error("the sale has no order");
    return { type: "TicketIssued", tags: [order] };
  });
  const answer = await kestrel.append(tickets, { ack: receipt });
  if (answer.kind !== "committed") throw new Error(answer.kind);
});
