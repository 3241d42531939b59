# One empty and one old disk of five lost a sale

Part of [one design](../who-may-vote.md).

## How it showed

With five voters at `--rollback-tolerance 1`, a sale was on three. One of those was emptied, one rolled back and one
slow to return. The other four went on without the sale.

## Cause

The discount was the tolerance or the number of empty disks, whichever was larger. So the empty disk used up the
allowance for the old one.

## Fix

The discount is their sum, up to a minority, and never less than the number of empty disks.

## Test

`LostSaleScenariosTest.anEmptyDiskComesOnTopOfTheOldOneThatIsTolerated`.

## Cost

At a tolerance below the default, a cluster with an empty disk may need one more running voter after reboots. The
default is unchanged.

## Review

By reading only. The discount is never less than before. Nothing was found.
