package io.kestrel.gateway;

/** Requests that the tests of appends over HTTP share. */
abstract class HttpAppendFixture extends GatewayTest {
    static final String SALE = """
            {'events':[{'type':'SeatSold','tags':['seat:A1'],'data':'…'}],
             'condition':[{'query':{'items':[{'types':[],'tags':['seat:A1']}]},'after':0,'tolerate':0}],
             'key':'order-17'}""";

    Answer append(String body) {
        return post("/v1/append", body);
    }
}
