package io.kestrel.tickets;

import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events of ticketing and the questions asked of them. Every step of an order is one event for each seat. */
public final class TicketEvents {
    public static final String HELD = "SeatHeld";
    public static final String PAID = "SeatPaid";
    /** Held and paid in one step. */
    public static final String SOLD = "SeatSold";

    public static final String RELEASED = "SeatReleased";
    public static final String REFUNDED = "SeatRefunded";
    public static final String ACTIVITY = "ShowViewed";
    /** One ticket with no seat. It counts towards its fan's limit. */
    public static final String STANDING = "StandingSold";

    static final String SEAT = "seat:";
    static final String FAN = "fan:";
    static final String SHOW = "show:";
    static final String PROMO = "promo:";

    static final List<String> TAKING = List.of(HELD, SOLD);
    static final List<String> RETURNING = List.of(RELEASED, REFUNDED);
    static final List<String> TAKING_ANY_TICKET = List.of(HELD, SOLD, STANDING);

    /** The steps of an order. Other services may put a seat's tag on other events, which say nothing of who has it. */
    public static final List<String> STEPS = List.of(HELD, PAID, SOLD, RELEASED, REFUNDED);

    private TicketEvents() {}

    public static List<Event> held(Order order) {
        return forEachSeat(HELD, order);
    }

    public static List<Event> paid(Order order) {
        return forEachSeat(PAID, order);
    }

    public static List<Event> sold(Order order) {
        return forEachSeat(SOLD, order);
    }

    /** The store repeats it for each seat that it picks, and adds that seat's tag. */
    static Event soldPerSeat(String fan, String show, @Nullable String promo) {
        List<String> tags =
                promo == null ? List.of(FAN + fan, SHOW + show) : List.of(FAN + fan, SHOW + show, PROMO + promo);
        return Event.of(SOLD, tags, Data.EMPTY).forEachPicked();
    }

    /** The name within its show of the seat with this tag. */
    public static String seatIn(String tag) {
        return tag.substring(tag.indexOf('/') + 1);
    }

    public static List<Event> released(Order order) {
        return forEachSeat(RELEASED, order);
    }

    public static List<Event> refunded(Order order) {
        return forEachSeat(REFUNDED, order);
    }

    public static Event activity(String fan, String show, Data data) {
        return Event.of(ACTIVITY, List.of(FAN + fan, SHOW + show, "channel:web"), data);
    }

    public static Query ofShow(String show) {
        return Query.tagged(showTag(show));
    }

    public static String showTag(String show) {
        return SHOW + show;
    }

    public static String fanTag(String fan) {
        return FAN + fan;
    }

    /** The steps of every order for this seat. */
    public static Query ofSeat(String show, String seat) {
        return stepsOn(seatTag(show, seat));
    }

    public static Limit ticketsOf(String fan, Rules rules) {
        return limit(rules.ticketsPerFan(), TAKING_ANY_TICKET, fanTag(fan));
    }

    public static Limit usesOf(String promo, Rules rules) {
        return limit(rules.usesPerPromo(), TAKING, PROMO + promo);
    }

    public static Query stepsOn(String tag) {
        return Query.of(new Query.Item(STEPS, List.of(tag)));
    }

    /** The seat's tag in one of these events. */
    static String seatOf(Event step) {
        return step.tags().get(0);
    }

    static boolean freesSeat(String type) {
        return RETURNING.contains(type);
    }

    static String seatTag(String show, String seat) {
        return SEAT + show + '/' + seat;
    }

    /** The event's first tag of this kind, prefix included. */
    static @Nullable String tag(Event event, String kind) {
        for (String tag : event.tags()) {
            if (tag.startsWith(kind)) return tag;
        }
        return null;
    }

    private static Limit limit(long most, List<String> taking, String tag) {
        List<String> tags = List.of(tag);
        return new Limit(Query.of(new Query.Item(taking, tags)), Query.of(new Query.Item(RETURNING, tags)), most);
    }

    static List<Event> forEachSeat(String type, Order order) {
        String fan = FAN + order.fan();
        String show = SHOW + order.show();
        Event[] events = new Event[order.seats().size()];
        for (int i = 0; i < events.length; i++) {
            String seat = seatTag(order.show(), order.seats().get(i));
            List<String> tags =
                    order.promo() == null ? List.of(seat, fan, show) : List.of(seat, fan, show, PROMO + order.promo());
            events[i] = Event.of(type, tags, order.data());
        }
        return List.of(events);
    }
}
