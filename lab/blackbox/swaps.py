"""Spares take the places of voters (Q)."""
from asyncio import sleep

from fronts import FLUSHING, RUSH
from load import now
from rig import HEAL_WITHIN, Node, Rig
from schedules import schedule, strike

SILENCE = 10  # seconds after which the leader replaces a voter
SWAPPING = [*FLUSHING, "--replace-after-seconds", str(SILENCE)]


async def voters_of(node: Node) -> set[str]:
    return {m["id"] for m in (await node.status()).get("members", ()) if m["voter"]}


async def stand_by(r: Rig, spare: Node) -> None:
    spare.flags, spare.voters = ["--spare"], list(r.voters)  # it keeps these settings as a voter
    r.start(spare)
    await r.healthy([spare, *r.running()], calm=2)


async def expect_no_swap(r: Rig, witness: Node, code: str) -> None:
    if (voters := await voters_of(witness)) != {n.id for n in r.voters}:
        r.broken(code, sorted(voters))


async def invited(r: Rig, spare: Node, witness: Node) -> None:
    """Waits until the spare stops serving as a replica, or already votes."""
    end = now() + SILENCE + HEAL_WITHIN
    while now() < end and (await spare.status()).get("role") in ("replica", None) and spare.id not in await voters_of(witness):
        await sleep(0.01)


async def swapped(r: Rig, old: Node, spare: Node, witness: Node) -> None:
    end, wanted = now() + SILENCE + HEAL_WITHIN, [*r.others(old), spare]
    while await voters_of(witness) != {n.id for n in wanted}:
        if now() > end:
            await r.give_up(f"P218 {spare} did not take the place of {old}")
        await sleep(0.05)
    r.voters = wanted
    r.facts["swaps"] = r.facts.get("swaps", 0) + 1


async def beside_a_minority(r: Rig, spare: Node) -> None:
    a, bs, cs = await r.roles()
    r.phase("a minority is left with the spare")
    r.freeze(*(gone := [bs[0], *cs]))
    await sleep(0.2)
    with r.alone([*r.others(*gone), spare]):
        await sleep(SILENCE + 3)
    r.thaw(*gone)
    await r.healthy([spare, *r.running()], calm=3)
    await expect_no_swap(r, a, "P219 a swap without a healthy majority")


async def beside_an_undeclared_disk(r: Rig) -> None:
    a, _, cs = await r.roles()
    r.phase("a voter is silent while a former voter's disk is undeclared", serves=True)
    r.freeze(cs[0])
    await sleep(SILENCE + 6)
    await expect_no_swap(r, a, "P220 a swap beside an undeclared disk")
    r.thaw(cs[0])
    await r.healthy(calm=3)


@schedule(spares=3, flags=SWAPPING, load=RUSH, disks=True)
async def Q1(r: Rig) -> None:
    """Three swaps by the leader: a plain one, one whose spare loses power, and one whose leader freezes.

    Each former voter returns with its disk. Then the new voter leads, and is needed for every commit."""
    former = None
    for spare, trouble in zip(r.spares, ("nothing else fails", "the spare loses power", "the next leader freezes")):
        await stand_by(r, spare)
        if not former:
            await beside_a_minority(r, spare)
        elif r.minority > 1:
            await beside_an_undeclared_disk(r)
            r.wipe(former)
            await r.command("member", "declare-emptied", former.id, via=await r.leader(), or_else="P220 an emptied disk cannot be declared")

        a, bs, cs = await r.roles()
        former = a if spare is not r.spares[1] else cs[0]
        r.phase(f"{spare} replaces {former} under leader {a}, and {trouble}", serves=trouble != "the next leader freezes" or r.minority > 1)
        await r.power_cut(former)
        await invited(r, spare, bs[0])
        await sleep(r.rand.choice([0, 0.05, 0.3]))
        if trouble == "the spare loses power":
            await r.power_cut(spare)
            r.start(spare)
        elif trouble == "the next leader freezes":
            await strike(r, await r.leader(), "frozen", 2)
        await swapped(r, former, spare, bs[0])
        await r.healthy()

        r.phase(f"{former} returns, and {spare} leads a bare majority")
        former.voters = [*r.others(spare), former]
        r.start(former, may_exit=True)
        await r.command("member", "transfer-leader", spare.id, via=spare)
        r.freeze(*(gone := r.rand.sample(r.others(spare), r.minority)))
        await r.expect_service("a bare majority with the new voter", 10, r.others(*gone))
        await sleep(3)
        r.thaw(*gone)
        await r.healthy()
        await expect_no_swap(r, spare, "P221 a replaced voter votes again")
        await r.kill(former)
