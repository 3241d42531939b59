# The example application

A newcomer could read the ticket example, but could not open it. `./kestrel tickets` now serves a seat map. Nothing here was
chosen for speed, so there are no figures.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where it lives | `examples/stadium`, with its command in `lab/cli` | In `examples/tickets`: whoever uses the `BoxOffice` would also get a pool, two JDBC drivers and Jackson. |
| The web server | The JDK's, behind one small class | A framework would be most of what a reader had to learn, and of the first build's downloads. |
| Updates | The page polls the table | Pushing changes needs a cursor and a way to reconnect, and would hide that a view is just a table. |
| A row of the view | One for each sale | With one for each seat, a second sale would overwrite the first or stop the view, and "sold twice" could only ever be 0. A test sells a seat twice with no condition, and sees 1. |
| Checks | Conditions and limits | Rules would change a cluster that the example was only asked to connect to. |
| The view's query | Sales of its own three shows | With every `SeatSold`, the first append in the README, which names no show, would stop the view. |
| PostgreSQL with a temporary cluster | A schema for each history | In one schema, the second run would meet the first run's checkpoint, and the view would rightly stop. |
