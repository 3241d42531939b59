# The pages failed as people use them

| The seat map | Now |
|---|---|
| A reload forgot the buyer, a hold and an unanswered order's key | All three are kept for the tab. |
| The second half of a double click was another order | It is dropped, for every button and seat. Disabling the button was not enough, since the answer can come between the halves. |
| A refused seat stayed chosen | After an answer only free seats stay chosen. |
| Exceptions reached the buyer | They are only logged. |
| O’Brien was no name | Anything with a letter or digit and no control character is one. |

| The console | Now |
|---|---|
| Tags that differed looked the same | They wrap, and `exactly` spells out invisible characters and decomposed accents. Look-alike letters of other scripts are not marked. |
| Each second's drawing dropped the selection | `redraw` changes only what differs, and leaves selected text. Pausing the whole page would have hidden a failure. |
| Tables needed a wide window | Below 950 pixels each row is a paragraph, with its headings. |
| It refused its own example of a time | It takes that, and the usual offsets. |
| A wrong token got no reply, and one outside Latin-1 looked like a dead node | The form says what is wrong. |

**Tests:** `TicketsAppTest` and `ConsoleReadingTest`, in Chromium.
