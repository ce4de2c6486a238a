// Generated from sdk/typescript by `npm run bundle`.
var wt=new TextEncoder,Qs=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),xt=56320,yt=/([\udc80-\udcff])/u;function E(s){
if(typeof s=="string")return s;try{return Qs.decode(s)}catch{return Array.from(s,t=>String.fromCharCode(t<128?t:xt+t)).join(
"")}}function Mt(s){if(typeof s!="string")return s;if(!yt.test(s))return wt.encode(s);let e=s.split(yt);return Uint8Array.
from(e.flatMap((t,n)=>n%2?t.charCodeAt(0)-xt:[...wt.encode(t)]))}var C=new Uint8Array;var L={equal:0,not_equal:1,less:2,less_or_equal:3,greater:4,greater_or_equal:5},P={change:0,gap:1,restored:2,replaced:3,
state:4,settings:5},Et={unknown:0,retry:1,refused:2},ae={put:0,deleted:1,partition_deleted:2},H={unspecified:0,overloaded:1,
not_serving:2,unavailable:3,timed_out:4,too_many_watches:5,unreachable:6,too_many_connections:7,not_placed:8,contended:9,
bad_token:10,token_expired:11,token_revoked:12,forbidden:13,no_such_keyspace:20,no_such_partition:21,no_such_site:22,no_such_route:23,
keyspace_exists:24,cannot_place:25,overtaken:26,pinned:27,catalog_full:28,unsafe_change:29,no_such_group:56,malformed:30,
bad_name:31,empty_key:32,key_too_large:33,value_too_large:34,too_many_steps:35,transaction_too_large:36,request_too_large:37,
partition_full:38,not_an_integer:39,overflow:40,results_full:41,bad_request_id:50,request_id_reused:51,request_id_from_future:52,
request_id_expired:53,changes_gone:54,finished:55};var kt=1;function bt(s,e){return s.text(1,e.token),s.text(2,e.site),s.bool(3,e.inParts),s}function He(s,e){for(let t of e.
calls??[])s.message(1,()=>ce(s,t));return s.bool(2,e.ping),s.uint(3,e.demand),s}function _t(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),s.bytes(3,e.key),s.bytes(4,e.value),s.uint64(5,e.version),s.text(6,e.sourceKeyspace),s.bytes(7,e.
sourceKey),s}function ce(s,e){return s.uint(1,e.tag),s.uint32(2,e.timeoutMs),"get"in e&&s.message(3,()=>en(s,e.get)),"pu\
t"in e&&s.message(4,()=>tn(s,e.put)),"delete"in e&&s.message(5,()=>sn(s,e.delete)),"scan"in e&&s.message(6,()=>nn(s,e.scan)),
"transact"in e&&s.message(7,()=>vt(s,e.transact)),"outcome"in e&&s.message(8,()=>rn(s,e.outcome)),"watch"in e&&s.message(
9,()=>on(s,e.watch)),"createPartition"in e&&s.message(10,()=>an(s,e.createPartition)),"deletePartition"in e&&s.message(11,
()=>cn(s,e.deletePartition)),"expirePartition"in e&&s.message(12,()=>dn(s,e.expirePartition)),"locate"in e&&s.message(13,
()=>un(s,e.locate)),"move"in e&&s.message(14,()=>hn(s,e.move)),"pin"in e&&s.message(15,()=>fn(s,e.pin)),"count"in e&&s.message(
20,()=>ln(s,e.count)),"issuePartition"in e&&s.message(17,()=>pn(s,e.issuePartition)),"trade"in e&&s.message(21,()=>gn(s,
e.trade)),"feed"in e&&s.message(22,()=>mn(s,e.feed)),s.bool(16,e.trace),s}function en(s,e){return s.text(1,e.keyspace),s.
bytes(2,e.partition),s.bytes(3,e.key),s.uint32(4,e.maxAgeMs),s.uint64(5,e.atLeast),s}function tn(s,e){return s.text(1,e.
keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s.bytes(4,e.key),s.bytes(5,e.value),s.uint(6,e.ttlMs),s}function sn(s,e){
return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s.bytes(4,e.key),s}function nn(s,e){return s.text(
1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.start),s.optionalBytes(4,e.end),s.bytes(5,e.prefix),s.uint32(6,e.limit),
s.bool(7,e.reverse),s.uint32(8,e.maxAgeMs),s.uint64(9,e.atLeast),s}function vt(s,e){s.text(1,e.keyspace),s.bytes(2,e.partition),
s.bytes(3,e.requestId);for(let t of e.conditions??[])s.message(4,()=>wn(s,t));for(let t of e.actions??[])s.message(5,()=>At(
s,t));return s}function rn(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s}function on(s,e){
return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.prefix),s.uint64(4,e.after),s.uint32(5,e.credit),s}function an(s,e){
return s.text(1,e.keyspace),s.bytes(2,e.partition),s.text(3,e.site),s}function cn(s,e){return s.text(1,e.keyspace),s.bytes(
2,e.partition),s.bytes(3,e.requestId),s}function dn(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.
requestId),s.uint(4,e.ttlMs),s}function un(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s}function hn(s,e){return s.
text(1,e.keyspace),s.bytes(2,e.partition),s.text(3,e.site),s.uint(4,e.moveId),s}function fn(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),"site"in e&&s.text(3,e.site),s.uint(4,e.moveId),s}function ln(s,e){return s.text(1,e.keyspace),s.
bytes(2,e.partition),s.bytes(3,e.start),s.optionalBytes(4,e.end),s.bytes(5,e.prefix),s.uint32(6,e.maxAgeMs),s.uint64(7,e.
atLeast),s}function pn(s,e){s.text(1,e.keyspace),s.bytes(2,e.prefix),s.bytes(3,e.requestId),s.text(4,e.zone),s.uint(5,e.
lifetimeMs);for(let t of e.actions??[])s.message(6,()=>At(s,t));return s}function gn(s,e){s.bytes(1,e.requestId);for(let t of e.
parts??[])s.message(2,()=>vt(s,t));return s.uint32(3,e.decider),s}function mn(s,e){return s.text(1,e.keyspace),s.text(2,
e.group),s.uint(3,e.consumer),s.uint32(4,e.node),s.bytes(5,e.receipt),s.uint32(6,e.leaseMs),s.text(7,e.queue),s.uint32(8,
e.limit),s}function wn(s,e){return s.bytes(1,e.key),s.uint(2,e.compare),"exists"in e&&s.bool(3,e.exists),"version"in e&&
s.uint64(4,e.version),"value"in e&&s.bytes(5,e.value),"integer"in e&&s.sint64(6,e.integer),s}function At(s,e){return"put"in
e&&s.message(1,()=>yn(s,e.put)),"delete"in e&&s.message(2,()=>xn(s,e.delete)),"add"in e&&s.message(3,()=>Mn(s,e.add)),"g\
et"in e&&s.message(4,()=>Sn(s,e.get)),"max"in e&&s.message(5,()=>En(s,e.max)),"deleteRange"in e&&s.message(6,()=>kn(s,e.
deleteRange)),"enqueue"in e&&s.message(7,()=>bn(s,e.enqueue)),s}function yn(s,e){return s.bytes(1,e.key),s.bytes(2,e.value),
s.uint(3,e.ttlMs),s}function xn(s,e){return s.bytes(1,e.key),s}function Mn(s,e){return s.bytes(1,e.key),s.sint64(2,e.delta),
s}function Sn(s,e){return s.bytes(1,e.key),s}function En(s,e){return s.bytes(1,e.key),s.sint64(2,e.value),s}function kn(s,e){
return s.bytes(1,e.start),s.optionalBytes(2,e.end),s.bytes(3,e.prefix),s.uint32(4,e.limit),s}function bn(s,e){return s.text(
1,e.queue),s.bytes(2,e.payload),s.uint(3,e.delayMs),s}function Tt(s){let e={replies:[],catalogVersion:0,avoid:!1,pong:!1,
callLimit:0,maxWaitMs:0,slow:!1,receiving:!1,minTimeMs:0,destinationLimit:0,down:[],cutOff:!1,part:C,lastPart:C,error:void 0};
for(let t;t=s.next();)t===1?e.replies.push(s.message(_n)):t===2?e.catalogVersion=s.uint():t===3?e.avoid=s.bool():t===4?e.
pong=s.bool():t===5?e.callLimit=s.uint():t===6?e.maxWaitMs=s.uint():t===7?e.slow=s.bool():t===8?e.receiving=s.bool():t===
9?e.minTimeMs=s.uint():t===10?e.destinationLimit=s.uint():t===11?s.packed(()=>e.down.push(s.uint())):t===16?e.cutOff=s.bool():
t===13?e.part=s.bytes():t===14?e.lastPart=s.bytes():t===15&&(e.error=s.message(Fe));return e}function Rt(s){let e={keyspace:"",
partition:"",key:"",value:C,version:0n,sourceKeyspace:"",sourceKey:""};for(let t;t=s.next();)t===1?e.keyspace=s.text():t===
2?e.partition=s.text():t===3?e.key=s.text():t===4?e.value=s.bytes():t===5?e.version=s.uint64():t===6?e.sourceKeyspace=s.
text():t===7&&(e.sourceKey=s.text());return e}function _n(s){let e={tag:0,error:void 0,get:void 0,write:void 0,scan:void 0,
outcome:void 0,watch:void 0,location:void 0,count:void 0,issued:void 0,feed:void 0,trace:[],successor:void 0,more:!1};for(let t;t=
s.next();)t===1?e.tag=s.uint():t===2?e.error=s.message(Fe):t===3?e.get=s.message(vn):t===4?e.write=s.message(Ge):t===5?e.
scan=s.message(An):t===6?e.outcome=s.message(Tn):t===7?e.watch=s.message(Rn):t===8?e.location=s.message(In):t===12?e.count=
s.message(Cn):t===9?e.issued=s.message(Ln):t===13?e.feed=s.message(Pn):t===15?e.trace.push(s.message(qn)):t===14?e.successor=
s.uint():t===16&&(e.more=s.bool());return e}function Fe(s){let e={reason:0,fate:0,message:"",leader:void 0,requestId:"",
retryAfterMs:0};for(let t;t=s.next();)t===1?e.reason=s.uint():t===2?e.fate=s.uint():t===3?e.message=s.text():t===4?e.leader=
s.uint():t===5?e.requestId=s.text():t===6&&(e.retryAfterMs=s.uint());return e}function vn(s){let e={version:0n,leader:void 0,
item:void 0,ageMs:void 0};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.item=s.message(
de):t===4&&(e.ageMs=s.uint());return e}function Ge(s){let e={version:0n,leader:void 0,applied:!1,failedCondition:void 0,
results:[]};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===5?e.applied=s.bool():t===3?e.failedCondition=
s.uint():t===4&&e.results.push(s.message(On));return e}function An(s){let e={version:0n,leader:void 0,items:[],next:void 0,
ageMs:void 0};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.items.push(s.message(de)):
t===4?e.next=s.text():t===5&&(e.ageMs=s.uint());return e}function Tn(s){let e={version:0n,leader:void 0,written:void 0,rejected:void 0};
for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.written=s.message(Ge):t===4&&(e.rejected=
s.message(Fe));return e}function Rn(s){let e={through:0n,leader:void 0,changes:[]};for(let t;t=s.next();)t===1?e.through=
s.uint64():t===2?e.leader=s.uint():t===3&&e.changes.push(s.message(Nn));return e}function In(s){let e={version:0n,leader:0,
site:"",zone:"",bytes:0,ballot:void 0,liveIntents:[],electionZones:[],whole:!1,pinned:void 0,moves:[],resultBytes:0};for(let t;t=
s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.site=s.text():t===4?e.zone=s.text():t===5?e.bytes=s.
uint():t===6?e.ballot=s.message(It):t===7?e.liveIntents.push(s.message(Dn)):t===8?e.electionZones.push(s.text()):t===9?e.
whole=s.bool():t===10?e.pinned=s.text():t===11?e.moves.push(s.message(Un)):t===12&&(e.resultBytes=s.uint());return e}function Cn(s){
let e={version:0n,leader:void 0,count:0,ageMs:void 0};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.
uint():t===3?e.count=s.uint():t===4&&(e.ageMs=s.uint());return e}function Ln(s){let e={partition:"",endsAtMs:0,write:void 0};
for(let t;t=s.next();)t===1?e.partition=s.text():t===2?e.endsAtMs=s.uint():t===3&&(e.write=s.message(Ge));return e}function Pn(s){
let e={records:[],leader:void 0,receipt:C,waitingPartitions:void 0,keptBytes:0,lagMs:0,waitingEditions:[],covers:[],timers:[]};
for(let t;t=s.next();)t===1?e.records.push(s.message(Bn)):t===2?e.leader=s.uint():t===3?e.receipt=s.bytes():t===4?e.waitingPartitions=
s.uint():t===5?e.keptBytes=s.uint():t===6?e.lagMs=s.uint():t===7?s.packed(()=>e.waitingEditions.push(s.uint())):t===8?s.
packed(()=>e.covers.push(s.uint())):t===9&&e.timers.push(s.message($n));return e}function qn(s){let e={stage:0,micros:0};
for(let t;t=s.next();)t===1?e.stage=s.uint():t===2&&(e.micros=s.uint());return e}function de(s){let e={key:"",value:C,version:0n,
expiresAtMs:void 0};for(let t;t=s.next();)t===1?e.key=s.text():t===2?e.value=s.bytes():t===3?e.version=s.uint64():t===4&&
(e.expiresAtMs=s.uint());return e}function On(s){let e={existed:void 0,sum:void 0,got:void 0,max:void 0,deletedRange:void 0};
for(let t;t=s.next();)t===1?e.existed=s.bool():t===2?e.sum=s.sint64():t===3?e.got=s.message(Hn):t===4?e.max=s.message(Fn):
t===5&&(e.deletedRange=s.message(Gn));return e}function Nn(s){let e={version:0n,edits:[]};for(let t;t=s.next();)t===1?e.
version=s.uint64():t===2&&e.edits.push(s.message(Ct));return e}function It(s){let e={generation:0,round:0,candidate:0,hop:0};
for(let t;t=s.next();)t===1?e.generation=s.uint():t===2?e.round=s.uint():t===3?e.candidate=s.uint():t===4&&(e.hop=s.uint());
return e}function Dn(s){let e={ballot:void 0,dataGroups:[],witnessGroups:[]};for(let t;t=s.next();)t===1?e.ballot=s.message(
It):t===2?e.dataGroups.push(s.message(St)):t===3&&e.witnessGroups.push(s.message(St));return e}function Un(s){let e={unixMs:0,
from:0,to:0,cause:0};for(let t;t=s.next();)t===1?e.unixMs=s.uint():t===2?e.from=s.uint():t===3?e.to=s.uint():t===4&&(e.cause=
s.uint());return e}function Bn(s){let e={event:0,partition:"",edition:0,version:0n,timeMs:0,subject:"",requestId:"",tradeId:"",
partners:[],edits:[],after:0n,start:"",end:void 0,items:[],wasEmpty:!1,step:0,expiresAtMs:void 0,provisionalTtlMs:void 0,
pinned:void 0,provisionalKeys:[],tradesSum:void 0,heldFor:0};for(let t;t=s.next();)t===1?e.event=s.uint():t===2?e.partition=
s.text():t===3?e.edition=s.uint():t===4?e.version=s.uint64():t===5?e.timeMs=s.uint():t===6?e.subject=s.text():t===7?e.requestId=
s.text():t===8?e.tradeId=s.text():t===9?e.partners.push(s.message(zn)):t===10?e.edits.push(s.message(Ct)):t===11?e.after=
s.uint64():t===12?e.start=s.text():t===13?e.end=s.text():t===14?e.items.push(s.message(de)):t===15?e.wasEmpty=s.bool():t===
16?e.step=s.uint():t===17?e.expiresAtMs=s.uint():t===18?e.provisionalTtlMs=s.uint():t===19?e.pinned=s.text():t===20?e.provisionalKeys.
push(s.message(Kn)):t===21?e.tradesSum=s.uint():t===22&&(e.heldFor=s.uint());return e}function $n(s){let e={partition:"",
key:"",payload:C,dueMs:0,attempt:0};for(let t;t=s.next();)t===1?e.partition=s.text():t===2?e.key=s.text():t===3?e.payload=
s.bytes():t===4?e.dueMs=s.uint():t===5&&(e.attempt=s.uint());return e}function Hn(s){let e={item:void 0};for(let t;t=s.next();)
t===1&&(e.item=s.message(de));return e}function Fn(s){let e={value:0n,raised:!1};for(let t;t=s.next();)t===1?e.value=s.sint64():
t===2&&(e.raised=s.bool());return e}function Gn(s){let e={count:0,more:!1};for(let t;t=s.next();)t===1?e.count=s.uint():
t===2&&(e.more=s.bool());return e}function Ct(s){let e={kind:0,key:"",value:C,expired:!1,expiresAtMs:void 0,oldValue:void 0,
oldValueOmitted:void 0,provisionalTtlMs:void 0};for(let t;t=s.next();)t===1?e.kind=s.uint():t===2?e.key=s.text():t===3?e.
value=s.bytes():t===4?e.expired=s.bool():t===5?e.expiresAtMs=s.uint():t===6?e.oldValue=s.bytes():t===7?e.oldValueOmitted=
s.bool():t===8&&(e.provisionalTtlMs=s.uint());return e}function St(s){let e={nodes:[]};for(let t;t=s.next();)t===1&&s.packed(
()=>e.nodes.push(s.uint()));return e}function zn(s){let e={keyspace:"",partition:""};for(let t;t=s.next();)t===1?e.keyspace=
s.text():t===2&&(e.partition=s.text());return e}function Kn(s){let e={key:"",ttlMs:0};for(let t;t=s.next();)t===1?e.key=
s.text():t===2&&(e.ttlMs=s.uint());return e}var w=class extends Error{name="EdgewardError";reason;fate;requestId;birthZone;retryAfterMs;constructor({reason:e,fate:t,
message:n,requestId:i,birthZone:r,retryAfterMs:o,cause:a}){super(n,a===void 0?void 0:{cause:a}),this.reason=e,this.fate=
t,this.requestId=i,this.birthZone=r,this.retryAfterMs=o}},y=(s,e)=>({reason:s,fate:"retry",message:e}),k=(s,e)=>({reason:s,
fate:"refused",message:e}),q=s=>({...y("aborted","the call was aborted"),cause:s.reason});function Z(s,e,t){if(!(s instanceof
w))throw s;let{reason:n,fate:i,retryAfterMs:r,cause:o}=s,{message:a,requestId:c}=s;if(i!=="unknown"){if(!e||jn(n))throw s;
a+="; an earlier call with this request ID may have applied",c=e}let u={reason:n,message:a,requestId:c,birthZone:t,retryAfterMs:r,
cause:o};throw new w({...u,fate:"unknown"})}function jn(s){let e=H[s];return e>=H.unsafe_change&&e<=H.request_id_reused}
var O=(s,e)=>s instanceof w&&s.reason===e;var ue=class{key;value;version;expiresAt;constructor(e,t,n,i){this.key=e,this.value=t,this.version=n,this.expiresAt=i}get text(){
return E(this.value)}get integer(){let{text:e}=this;if(!/^[-+]?\d+$/.test(e))throw new SyntaxError(`${this.key} does not\
 hold an integer`);return BigInt(e)}},he=["unknown","retry","link","admission","turn","lookup","creation","redirect","fo\
rward","handoff","election","sync","replication","reply"];var fe=class{#e;#t=new Map;#s;#i={};constructor(e){this.#e=e}onSent(e,t){this.#t.set(t,e)}onReply(e,t,n,i){let r=this.#t.
get(t);if(r===void 0)return;let o=this.#s&&this.#s.at<=r?this.#s:void 0;o||(this.#i={}),this.#s={node:n,at:e},this.#n("r\
etry",r-(o?.at??this.#e));let a=Object.values(i??{}).reduce((c,u)=>c+u,0);this.#n(i?"link":"unknown",e-r-a);for(let c of he)
this.#n(c,i?.[c]??0)}get trace(){return this.#s&&{node:this.#s.node,stages:this.#i}}#n(e,t){t>0&&(this.#i[e]=(this.#i[e]??
0)+t)}};var Pt=1e3,Vn=2e3,Wn=500,Yn=4096,Xn=4,qt=250,Zn=64,ze=256;function I(s,e){let t=`${s}/${e}`,n=2166136261;for(let i=0;i<t.
length;i++)n=Math.imul(n^t.charCodeAt(i),16777619);return{keyspace:s,name:t,hash:n>>>2}}var Ke=s=>y("overloaded",`n${s} \
had no room for the call in time`),Ot=s=>Math.floor(s/ze),le=class{serial;kind;route;place="resting";node=-1;waitingSince;leaving;destination="";#e;#t;wasRetried=!1;#s=!1;#i=0;#n;#r=0;#a=0;#o;constructor(e,t,n){
this.serial=t,this.kind=n.kind,this.route=n.route,this.#n=e+n.timeoutMs,this.waitingSince=e,this.#e=n,this.#t=n.onTrace&&
this.kind!=="watch"?new fe(e):void 0}get deadline(){return this.#n}get cutoff(){return this.#n-Math.min(Wn,this.#e.timeoutMs/
10)}get mayHedgeStall(){return this.#r<=1&&this.#e.request.length<Yn}get wasUnavailable(){return this.#o?.reason==="unav\
ailable"}get hasError(){return this.#o!==void 0}get retryNeed(){if(this.kind!=="watch")return this.#r<=1?"firstRetry":"l\
aterRetry"}backoffMs(e){return this.#e.isPatient&&e>=qt?Zn/2**this.#r:Math.min(Xn*2**this.#r,qt)}renew(e){return!this.#e.
isPatient||e<this.cutoff?!1:(this.#n=e+this.#e.timeoutMs,!0)}excuse(e){this.#e.isPatient&&(this.#n+=e)}hasTimeLeft(e,t){
return this.#r>0?!0:this.#n-e>=Math.min(t,this.#e.timeoutMs*3/4)}isForsaken(e){let t=Math.min(Pt,(this.cutoff-this.#i)/2);
return!this.#s&&e-this.#i>=t}mayHedge(e){return(this.kind==="read"||this.kind==="write")&&e<this.cutoff}overdueAt(e){let t=e+
Pt*2**(this.#r-1);return this.mayHedge(t)?t:this.deadline}beginAttempt(e,t,n){let{request:i,timeoutMs:r}=this.#e;e-this.
waitingSince>r/2&&(this.#o??=Ke(t)),this.place="sent",this.node=t,this.#r++,this.#a++,this.#i=e,this.#t?.onSent(e,this.#d);
let o=this.deadline-e,a=Math.min(Vn,o/3)+2*n,c=Math.floor(Math.max(o-a,o/4,1));return{tag:this.#d,timeoutMs:c,request:i,
isTraced:this.#t!==void 0}}onReply(e,t,{tag:n,stages:i}){return this.#t?.onReply(e,n,t,i),this.place==="sent"&&n===this.#d}onError(e){
this.#s=!0,e.fate!=="unknown"&&this.#a--,this.#o=e}push(e){this.#e.onPush?.(e)}succeed(e){this.#c(),this.#e.resolve(e)}fail(e){
this.abandon(this.#o??e)}abandon(e){if(this.#a>0&&(this.kind==="write"||this.kind==="placement")){let t=e.fate==="unknow\
n"?"":"; an attempt may yet apply",{requestId:n}=this.#e;e={...e,fate:"unknown",message:e.message+t,requestId:n}}else e.
fate==="unknown"&&e.reason!=="request_id_expired"&&(e={...e,fate:"retry"});this.#c(),this.#e.reject(new w(e))}get#d(){return this.
serial*ze+this.#r%ze}#c(){this.place="ended";let e=this.#t?.trace;e&&queueMicrotask(()=>this.#e.onTrace?.(e))}};var F=Array.from({length:256},(s,e)=>e.toString(16).padStart(2,"0"));function Nt(){let s=crypto.getRandomValues(new Uint32Array(
3));return s[0]^=performance.now()*1e6,s}function pe(){let[s,e]=Nt();return 1+s+(e>>>12)*2**32}function Dt(s){let e=new Uint8Array(
Nt().buffer),t=0,n=()=>e[t++],i=()=>F[n()]+F[n()],r=Math.floor(s).toString(16).padStart(12,"0"),o=F[112|n()&15]+F[n()],a=F[128|
n()&63]+F[n()];return`${r.slice(0,8)}-${r.slice(8)}-${o}-${a}-${i()}${i()}${i()}`}var je=8e3,Jn=1024,Ut=200,Qn=1e3,ei=3;async function*Ve(s,e){let{prefix:t,signal:n}=e,{after:i}=e;for(;;){let r=i;try{for await(let{
through:o,changes:a}of ti(s,t,i,n)){let c=a.filter(({version:u})=>u>(i??-1n));(i===void 0||o>i)&&(i=o),(c.length>0||a.length===
0)&&(yield{through:i,changes:c})}}catch(o){if(!(o instanceof w)||o.reason==="aborted")throw o;if(o.fate!=="refused")await s.
pause(Ut,n);else if(i===r)throw o}}}async function*ti(s,e,t,n){let i=[],[r,o]=[!1,()=>{}],a=d=>(i.push(d),o()),c=()=>(r=
!0,o()),u=s.step(e,t,{signal:n,timeoutMs:je,credit:Jn,onPush:a});for(u.then(c,c);!r||i.length>0;){if(n?.aborted)throw new w(
q(n));i.length>0?yield i.shift():await new Promise(d=>o=d)}yield await u}async function We(s,e,t=n=>n()){let{prefix:n,signal:i,
maxAgeMs:r,atLeast:o}=e,a=new Map,c=f=>t(()=>s.step(n,f,{signal:i})),u=f=>t(()=>s.page({...f,prefix:n},Qn,i));if(r!==void 0||
o!==void 0){let{version:f,items:m,next:l,ageMs:p}=await u({maxAgeMs:r,atLeast:o});if(l===void 0)return{version:f,items:new Map(
m.map(g=>[g.key,g])),ageMs:p}}let d,h;do{let[f,m]=await Promise.all([c(),h===void 0?u({}):void 0]),l=m&&m.version>=f.through?
m:await u({start:h});for(let p of l.items)a.set(p.key,p);for(d??=l.version;d<l.version;){let{through:p,changes:g}=await c(
d);$t(a,g),p>d&&(d=p)}h=l.next}while(h!==void 0);return{version:d,items:a}}async function*Bt(s,e){let{prefix:t,signal:n}=e;
for(let i=1;;i++)try{let r=await We(s,e,o=>Ye(s,n,o));e={prefix:t,signal:n},i=0,yield r;for await(let{through:o,changes:a}of Ve(
s,{...e,after:r.version}))a.length!==0&&(r={version:o,items:$t(new Map(r.items),a)},yield r)}catch(r){if(!O(r,"changes_g\
one")||i===ei)throw r}}function $t(s,e){for(let t of e.flatMap(n=>n.edits))t.kind==="put"?s.set(t.key,t.item):t.kind==="\
deleted"?s.delete(t.key):s.clear();return s}async function Ye(s,e,t){for(;;){try{return await t()}catch(n){if(!(n instanceof
w&&n.fate!=="refused")||n.reason==="aborted")throw n}await s.pause(Ut,e)}}var ge=0,ni=1,J=2,ii=5,ri=10,Ht=4096,oi=1<<18,ai=/[\ud800-\udfff]/u,N=class{#e=new Uint8Array(Ht);#t=0;get length(){return this.#t}uint(e,t){
if(t===void 0)return this;if(!Number.isSafeInteger(t)||t<0)throw new RangeError(`${t} is not a whole number of zero or m\
ore`);return this.#i(e,ge),this.#n(t),this}uint32(e,t){return t===void 0?this:this.uint(e,Math.min(t,4294967295))}bool(e,t){
return t===void 0?this:this.uint(e,t?1:0)}uint64(e,t){if(t===void 0)return this;if(BigInt.asUintN(64,t)!==t)throw new RangeError(
`${t} is not a version`);for(this.#i(e,ge);t>0x7fn;t>>=7n)this.#e[this.#t++]=Number(t&0x7fn)|128;return this.#e[this.#t++]=
Number(t),this}sint64(e,t){if(typeof t=="number"&&!Number.isSafeInteger(t))throw new RangeError(`${t} is not a safe inte\
ger: use a bigint`);let n=BigInt(t);if(BigInt.asIntN(64,n)!==n)throw new RangeError(`${n} is beyond 64 bits`);return this.
uint64(e,n<<1n^n>>63n)}text(e,t){if(typeof t!="string")throw new TypeError(`expected a string, and got ${typeof t}`);if(!ai.
test(t))return this.bytes(e,t);throw new w(k("malformed",`${JSON.stringify(t)} is not valid Unicode`))}optionalBytes(e,t){
return t===void 0?this:this.bytes(e,t)}bytes(e,t){if(typeof t=="string"&&this.#s(e,t))return this;let n=Mt(t);if(!ArrayBuffer.
isView(n)||n.BYTES_PER_ELEMENT!==1)throw new TypeError(`expected a string or a Uint8Array, and got ${typeof t}`);return this.#i(
e,J),this.#n(n.length),this.raw(n)}raw(e){return this.#r(e.length),this.#e.set(e,this.#t),this.#t+=e.length,this}message(e,t){
this.#i(e,J);let n=++this.#t;t(this);let i=this.#t-n,r=0;for(let o=i>>>7;o>0;o>>>=7)r++;return r>0&&(this.#r(r),this.#e.
copyWithin(n+r,n,n+i)),this.#t=n-1,this.#n(i),this.#t+=i,this}take(){let e=this.#e.slice(0,this.#t);return this.clear(),
e}clear(){this.#t=0,this.#e.length>oi&&(this.#e=new Uint8Array(Ht))}#s(e,t){if(t.length>127)return!1;let n=this.#t;this.#i(
e,J),this.#n(t.length),this.#r(t.length);for(let i=0;i<t.length;i++){let r=t.charCodeAt(i);if(r>127)return this.#t=n,!1;
this.#e[this.#t++]=r}return!0}#i(e,t){this.#r(2*ri),this.#n(e<<3|t)}#n(e){for(;e>127;e=Math.floor(e/128))this.#e[this.#t++]=
e%128|128;this.#e[this.#t++]=e}#r(e){if(this.#t+e<=this.#e.length)return;let t=new Uint8Array(Math.max(2*this.#e.length,
this.#t+e));t.set(this.#e),this.#e=t}},Xe=new N;function Q(s){return Xe.clear(),s(Xe),Xe.take()}var G=class{#e;#t=0;#s;#i=-1;#n=ge;constructor(e){
this.#e=new Uint8Array(e.buffer,e.byteOffset,e.length),this.#s=e.length}next(){if(this.#t===this.#i&&this.#r(),this.#t===
this.#s)return 0;let e=this.uint();if(e<8||e>4294967295)throw new RangeError("a field has no valid number");return this.#n=
e&7,this.#i=this.#t,e>>>3}uint(){for(let e=0,t=1;t<2**64;t*=128){let n=this.#e[this.#a(1)];if(e+=(n&127)*t,n<128)return e}
throw new RangeError("an integer is too long")}bool(){return this.uint()!==0}uint64(){let e=this.#t,t=this.uint();return Number.
isSafeInteger(t)?BigInt(t):this.#e.subarray(e,this.#t).reduceRight((i,r)=>i<<7n|BigInt(r&127),0n)}sint64(){let e=this.uint64();
return e>>1n^-(e&1n)}bytes(){return this.#e.slice(this.#a(this.uint()),this.#t)}text(){return E(this.#e.subarray(this.#a(
this.uint()),this.#t))}message(e){let t=this.#s,n=this.#a(this.uint()),i=this.#t;this.#t=n,this.#s=i;let r=e(this);return this.#t=
i,this.#s=t,r}packed(e){if(this.#n!==J)return e();this.message(()=>{for(;this.#t<this.#s;)e()})}#r(){if(this.#n===ge)this.
uint();else if(this.#n===J)this.#a(this.uint());else if(this.#n===ni)this.#a(8);else if(this.#n===ii)this.#a(4);else throw new RangeError(
"a field has an unknown type")}#a(e){if(e>this.#s-this.#t)throw new RangeError("the message is cut short");return this.#t+=
e,this.#t-e}};var ci=(8<<20)-128,di=65472,ui={"==":L.equal,"!=":L.not_equal,"<":L.less,"<=":L.less_or_equal,">":L.greater,">=":L.greater_or_equal};
function x(s){let e=Q(t=>ce(t,s));if(e.length>ci)throw new w(k("request_too_large",`${e.length} bytes are too many`));return e}
var Ft=({keyspace:s,name:e},t,n={})=>x({get:{keyspace:s,partition:e,key:t,...Je(n)}}),Ze=({keyspace:s,name:e},t,n,i)=>x(
{scan:{keyspace:s,partition:e,limit:n,reverse:i,...et(t),...Je(t)}}),Gt=({keyspace:s,name:e},t)=>x({count:{keyspace:s,partition:e,
...et(t),...Je(t)}});function Je({maxAgeMs:s,atLeast:e}){if(s!==void 0&&!(s>=0))throw new RangeError("maxAgeMs is 0 or m\
ore");return{maxAgeMs:s&&Math.min(Math.floor(s),2**32-1),atLeast:e}}var zt=({keyspace:s,name:e},t)=>x({outcome:{keyspace:s,
partition:e,requestId:t}}),Kt=({keyspace:s,name:e},t="",n,i)=>x({watch:{keyspace:s,partition:e,prefix:t,after:n,credit:i}}),
jt=s=>x({feed:s}),Vt=({keyspace:s,name:e},t,n,i,r)=>x({put:{keyspace:s,partition:e,requestId:t,key:n,value:i,ttlMs:ee(r)}}),
Wt=({keyspace:s,name:e},t,n)=>x({delete:{keyspace:s,partition:e,requestId:t,key:n}});function Yt({keyspace:s,name:e},t,n,i){
st(n.length+i.length);let[r,o]=[n.map(cs),i.map(tt)];return x({transact:{keyspace:s,partition:e,requestId:t,conditions:r,
actions:o}})}function me(s,e,t){let n=e.map(r=>({keyspace:r.in.keyspace,partition:r.in.name,requestId:"",conditions:(r.when??
[]).map(cs),actions:(r.do??[]).map(tt)}));if(st(n.reduce((r,o)=>r+1+o.conditions.length+o.actions.length,0)),!t)return x(
{trade:{requestId:s,parts:n}});let i=e.findIndex(r=>r.in.keyspace===t.keyspace&&r.in.name===t.name);return x({trade:{requestId:s,
parts:n,decider:i<0?e.length:i}})}function Xt({keyspace:s,name:e},t,n,i,r){st(r.length);let[o,a]=[ee(i),r.map(tt)];return x(
{issuePartition:{keyspace:s,prefix:e,requestId:t,zone:n,lifetimeMs:o,actions:a}})}var Zt=({keyspace:s,name:e},t)=>x({deletePartition:{
keyspace:s,partition:e,requestId:t}}),Jt=({keyspace:s,name:e},t,n)=>x({expirePartition:{keyspace:s,partition:e,requestId:t,
ttlMs:ee(n)}}),Qt=({keyspace:s,name:e},t)=>x({createPartition:{keyspace:s,partition:e,site:t}}),es=({keyspace:s,name:e})=>x(
{locate:{keyspace:s,partition:e}}),Qe=pe,ts=({keyspace:s,name:e},t)=>x({move:{keyspace:s,partition:e,site:t,moveId:Qe()}}),
ss=({keyspace:s,name:e},t)=>x({pin:{keyspace:s,partition:e,site:t,moveId:Qe()}}),ns=({keyspace:s,name:e})=>x({pin:{keyspace:s,
partition:e,moveId:Qe()}}),is=(s,e,t)=>Q(n=>bt(n,{token:s,site:e,inParts:t}));function rs(s,{tag:e,timeoutMs:t,request:n,
isTraced:i}){s.message(kt,r=>ce(r,{tag:e,timeoutMs:t,trace:i||void 0}).raw(n))}var os=s=>He(s,{ping:!0}),as=(s,e)=>He(s,
{demand:e}),et=({start:s="",end:e,prefix:t=""})=>({start:s,end:e,prefix:t});function cs(s){let{key:e}=s;if(s.test==="exi\
sts")return{key:e,exists:s.exists};let t=ui[s.is];if(t===void 0)throw new RangeError(`${s.is} is not a comparison`);switch(s.
test){case"version":return{key:e,compare:t,version:s.operand};case"value":return{key:e,compare:t,value:s.operand};case"i\
nteger":return{key:e,compare:t,integer:s.operand}}}function tt(s){switch(s.kind){case"put":return{put:{key:s.key,value:s.
value,ttlMs:ee(s.ttlMs)}};case"remove":return{delete:s};case"add":return{add:s};case"get":return{get:s};case"max":return{
max:s};case"enqueue":return{enqueue:{...s,delayMs:ee(s.delayMs)}};case"removeRange":return{deleteRange:{limit:hi(s.limit),
...et(s)}}}}function st(s){if(!(s<=di))throw new w(k("too_many_steps",`${s} steps are too many`))}function ee(s){if(s!==
void 0){if(typeof s!="number"||s<0)throw new RangeError(`${s} is not a time in milliseconds`);return Math.ceil(s)}}function hi(s){
if(s===void 0||typeof s=="number"&&s>=1)return s;throw new RangeError(`${s} is not a limit: it must be at least 1`)}var fi=2e3;async function*we(s,e,t,{zones:n,leaseMs:i,signal:r}){if(i!==void 0&&!(i>=1))throw new RangeError("leaseMs is\
 not a time");let o=new AbortController,a=r?AbortSignal.any([r,o.signal]):o.signal,c=pe(),u=new Map,d=[],h=()=>{},f=(l,p,g={})=>{
let S={keyspace:e,...t,consumer:c,node:l,receipt:u.get(l)??"",leaseMs:p};return s.call("watch",I(e,`~feed~${l}`),jt(S),g)},
m=l=>{if(!s.topology.nodes.has(l))return void u.delete(l);Ye(s,a,()=>f(l,i&&Math.ceil(i),{signal:a,timeoutMs:je})).then(
g=>d.push({...g,node:l}),g=>d.push({error:g})).then(()=>h())};try{for(let l;;){if(l!==s.topology){l=s.topology;for(let oe of li(
s,n).filter(Js=>!u.has(Js)))u.set(oe,void 0),m(oe)}for(;d.length===0;)await new Promise(oe=>h=oe);let p=d.shift();if("er\
ror"in p)throw p.error;let{node:g,records:S,timers:T,receipt:re}=p;u.set(g,void 0);let Zs=()=>{u.set(g,re)};S.length+T.length>
0&&(yield{records:S,timers:T,ack:Zs}),m(g)}}finally{o.abort();let l=p=>f(p,0,{timeoutMs:fi,isPatient:!1});await Promise.
allSettled([...u.keys()].map(l))}}function li(s,e=[]){let t=[...s.topology.nodes.values()],n=e.find(i=>!t.some(r=>r.zone===
i));if(n!==void 0)throw new w(k("no_such_site",`there is no zone named "${n}"`));return t.filter(i=>e.length===0||e.includes(
i.zone)).map(i=>i.id)}var D=s=>({test:"exists",key:s,exists:!0}),U=s=>({test:"exists",key:s,exists:!1});function ds(s,e,t){return{test:"versio\
n",key:s,is:e,operand:t}}function z(s,e,t){return{kind:"put",key:s,value:e,ttlMs:t?.ttlMs}}var B=s=>({kind:"remove",key:s}),us=(s,e)=>({kind:"add",
key:s,delta:e});function hs({name:s,...e}){return Q(t=>_t(t,{...e,partition:s}))}function fs(s){let{partition:e,...t}=Rt(new G(s));return{
...t,name:e}}var Me="~transfer/out/",ye="~transfer/in/";async function ls(s,e,t){let{id:n,source:i,destination:r,value:o}=s,a=[D(ye+n),
U(e)],c=await xe(r.transact([B(ye+n),z(e,o)],{...t,when:a}));return c?.applied===!1&&c.failedCondition===1?"blocked":(await xe(
i.delete(Me+n,t)),c?void 0:"destination_finished")}async function ps(s,e){let t=0;for await(let{id:n,record:i}of it(s,ye,
e)){let r=s.sibling(i);if((await xe(r.get(i.key,e)))?.version===i.version)continue;let a=r.get(Me+n,e).then(c=>!c);await xe(
a)&&(await s.delete(ye+n,e),t++)}return t}async function*it(s,e,t){for await(let{key:n,value:i}of s.scan({...t,prefix:e})){
let r;try{r=fs(i)}catch{throw new w(k("malformed",`${n} in ${s} is not a transfer's record`))}yield{id:n.slice(e.length),
record:r}}}function xe(s){return s.catch(e=>O(e,"finished")?void 0:Promise.reject(e))}var K="~transfer/held/",rt="~transfer/done/",gi=6e5,mi={missing:"the item is not in the source, or changed while the tra\
nsfer began",occupied:"the destination's key is in use",not_begun:"the transfer did not begin",blocked:"the destination'\
s key came into use: free it, or finish the transfer with another",destination_finished:"the destination has finished, a\
nd takes no item",interrupted:"the transfer was interrupted, so finish the source's unfinished transfers"},j=class extends Error{name="\
TransferError";reason;constructor(e,t){super(mi[e]+(t?`: ${t.message}`:""),t&&{cause:t}),this.reason=e}},Se=class{id;source;sourceKey;destination;key;value;constructor(e,t,n){
let{keyspace:i,name:r,sourceKeyspace:o,sourceKey:a}=n;this.id=e,this.source=t,this.sourceKey=a||void 0,this.value=n.value,
!a||o===t.keyspace?[this.destination,this.key]=[t.sibling(n),n.key]:i===o?[this.destination,this.key]=[t.sibling({keyspace:t.
keyspace,name:r}),n.key]:[this.destination,this.key]=[t,a]}async finish({as:e=this.key,...t}={}){let n=Ee(t),r=await(this.
sourceKey?this.#e(E(e),this.sourceKey,n):ls(this,e,n)).catch(ot("interrupted"));if(r)throw new j(r)}async#e(e,t,n){let i="\
blocked";try{if((await this.#t(this.destination,e,"delivered",n)).applied)return}catch(a){if(!O(a,"finished")&&!O(a,"no_\
such_keyspace"))throw a;await this.#t(this.source,t,"returned",n),i="destination_finished"}if(await this.source.get(K+this.
id,n))return i;let r=await this.source.get(rt+this.id,n);if(r)return r.text==="delivered"?void 0:"destination_finished";
let o="the source has neither the parcel nor its receipt";throw new w({reason:"request_id_expired",fate:"unknown",message:o})}#t(e,t,n,i){
let r=z(rt+this.id,n,{ttlMs:gi}),o={when:[D(K+this.id)],do:[B(K+this.id),r]};return Es(this.source,o,e,Ms(t,this.value),
i)}};async function gs(s,e,t,n){let i=await s.get(e,n).catch(ot("not_begun"));if(!i)throw new j("missing");await Ss(s,xs(
i),t,Ms(n.as??i.key,i.value),n)}async function ms(s,e,t,n){let i=s.newRequestId(),r={keyspace:t.keyspace,name:t.name,key:E(
n.as??e.key),value:Uint8Array.from(e.value),sourceKeyspace:s.keyspace,sourceKey:e.key},o=xs(e);return o.when.push(U(K+i),
U(rt+i)),o.do.push(z(K+i,hs(r))),await Ss(s,o,t,{when:[U(r.key)],do:[]},n),new Se(i,s,r)}async function ws(s,e){let[t,n]=[
[],Ee(e)];for(let i of[Me,K])for await(let{id:r,record:o}of it(s,i,n))t.push(new Se(r,s,o));return t}function ys(s,e){return ps(
s,Ee(e))}function xs({key:s,version:e}){return{when:[D(s),ds(s,"==",e)],do:[B(s)]}}function Ms(s,e){return{when:[U(s)],do:[
z(s,e)]}}async function Ss(s,e,t,n,i){let r=await Es(s,e,t,n,Ee(i)).catch(o=>ot(o?.fate==="unknown"?"interrupted":"not_b\
egun")(o));if(!r.applied)throw new j(r.failedCondition<e.when.length?"missing":"occupied")}function Es(s,e,t,n,i){let r=s.
keyspace===t.keyspace&&s.name===t.name?[{in:s,when:[...e.when,...n.when],do:[...e.do,...n.do]}]:[{in:s,...e},{in:t,...n}];
return s.trade(r,i)}var Ee=({signal:s,timeoutMs:e,onTrace:t})=>({signal:s,timeoutMs:e,onTrace:t});function ot(s){return e=>{
throw e instanceof w?new j(s,e):e}}var yi=1e3,V=class s{keyspace;name;#e;#t;constructor(e,t,n){this.keyspace=t,this.name=n,this.#e=e,this.#t=I(t,n)}toString(){
return this.#t.name}async get(e,t){return(await this.lookUp(e,t)).item}async lookUp(e,t){return this.#n("read",Ft(this,e,
t),t)}scan(e={}){return this.#s($(e))}async*#s(e){let{limit:t=1/0,start:n,end:i,atLeast:r}=e;for(;t>0;){let o=Math.min(t,
yi),{items:a,next:c,version:u,ageMs:d}=await this.page({...e,start:n,end:i,limit:o,atLeast:r});if(d!==void 0&&(r=u),yield*a,
c===void 0)return;t-=a.length,e.reverse?i=c:n=c}}async page(e={}){let t=Ze(this,e,e.limit,e.reverse);return this.#n("rea\
d",t,e)}async count(e={}){return(await this.#n("read",Gt(this,e),e)).count}async put(e,t,n){return this.#r(n,i=>Vt(this,
i,e,t,n?.ttlMs))}async delete(e,t){let n=await this.#r(t,i=>Wt(this,i,e));return n.applied&&n.results[0]===!0}async add(e,t,n){
return(await this.transact([us(e,t)],n)).results[0]}async transact(e,t){return this.#r(t,n=>Yt(this,n,t?.when??[],e))}async outcome(e,t){
let n=zt(this,e),{written:i,rejected:r}=await this.#n("read",n,t);return r?{applied:!1,rejection:new w(r)}:i}async destroy(e){
return this.#r(e,t=>Zt(this,t))}async expireIn(e,t){return this.#r(t,n=>Jt(this,n,e??void 0))}watch(e){return xi(this.updates(
e))}updates(e={}){return Ve(this.#i,$(e))}snapshot(e={}){return We(this.#i,$(e))}mirror(e={}){return Bt(this.#i,$(e))}async create(e=this.#e.
dispatcher.identity.site,t){return this.#n("placement",Qt(this,e),t)}async locate(e){return this.#n("read",es(this),e)}async moveTo(e,t){
return this.#n("placement",ts(this,e),t)}async pin(e,t){return this.#n("placement",ss(this,e),t)}async unpin(e){return this.#n(
"placement",ns(this),e)}transfer(e,t,n={}){return gs(this,e,t,$(n))}beginTransfer(e,t,n={}){return ms(this,e,t,n)}unfinishedTransfers(e={}){
return ws(this,e)}sweepTickets(e={}){return ys(this,e)}sibling({keyspace:e,name:t}){return new s(this.#e,e,t)}trade(e,t){
return this.#r(t,n=>me(n,e))}newRequestId(){return this.#e.newRequestId()}get#i(){return{page:(e,t,n)=>this.#n("read",Ze(
this,e,t),{signal:n,isPatient:!0}),step:(e,t,n)=>this.#n("watch",Kt(this,e,t,n.credit),n),pause:(e,t)=>this.#e.pause(e,t)}}#n(e,t,n){
return this.#e.call(e,this.#t,t,n)}#r(e,t){let n=e?.requestId,i=n||this.#e.newRequestId(),r=this.#e.call("write",this.#t,
t(i),e,i);return n?r.catch(o=>Z(o,n)):r}};function $(s){let e=p=>p instanceof Uint8Array?E(p):p,{prefix:t,start:n,end:i,
as:r,reverse:o,limit:a,after:c,signal:u,timeoutMs:d,onTrace:h}=s,f={prefix:e(t),start:e(n),end:e(i),as:e(r)},{maxAgeMs:m,
atLeast:l}=s;return{...f,maxAgeMs:m,atLeast:l,reverse:o,limit:a,after:c,signal:u,timeoutMs:d,onTrace:h}}async function*xi(s){
for await(let{changes:e}of s)yield*e}async function*ks(s,e,t,n){let i={group:"",queue:t,limit:n.limit};for await(let r of we(s,e,i,n)){r.ack();for(let{partition:o,
key:a,payload:c,dueMs:u,attempt:d}of r.timers){let h=new V(s,e,o),f=async(p=[])=>(await h.transact([B(a),...p],{when:[D(
a)]})).applied,[m,l]=[E(c),new Date(u)];yield{partition:h,key:a,payload:c,text:m,due:l,attempt:d,acknowledge:f}}}}var ke=class{#e;#t=new Map;#s=new Map;#i=()=>{};#n=!1;constructor(e){this.#e=e}set(e){let t=new Set(this.#n?[]:Array.from(
e,n=>E(n)));for(let[n,{leaving:i}]of this.#t)t.has(n)||(this.#t.delete(n),this.#s.delete(n),i.abort());for(let n of t){if(this.#t.
has(n))continue;let i=new AbortController,r={leaving:i,mirror:this.#e(n,i.signal)};this.#t.set(n,r),this.#r(n,r)}}close(){
this.#n=!0,this.set([]),this.#i()}async*[Symbol.asyncIterator](){try{for(;!this.#n;){let[e]=this.#s.values();if(!e){await new Promise(
t=>this.#i=t);continue}this.#s.delete(e.partition),e.error?this.#t.delete(e.partition):this.#r(e.partition,this.#t.get(e.
partition)),yield e}}finally{this.close()}}async#r(e,{mirror:t,leaving:n}){let i=await t.next().then(({value:r})=>({partition:e,
snapshot:r}),r=>({partition:e,error:r}));n.signal.aborted||(this.#s.set(e,i),this.#i())}};var be=class{#e;constructor(e){this.#e=e}get site(){return this.#e.dispatcher.identity.site}get zone(){return this.topology.
zones.find(e=>e.sites.includes(this.site)).name}get topology(){return this.#e.topology}get stats(){return{...this.#e.dispatcher.
stats}}partition(e,t){return new V(this.#e,e,E(t))}mirrorMany(e,t={}){let n=$(t);return new ke((i,r)=>this.partition(e,i).
mirror({...n,signal:r}))}async issue(e,t,n){let{lifetimeMs:i,prefix:r="",requestId:o}=n;if(o&&!n.birthZone){let p="with \
a requestId, give the birthZone of its first attempt";throw new w(k("malformed",p))}let a=n.birthZone||this.zone,c=o||this.
newRequestId(),u={keyspace:e,name:E(r)},d=Xt(u,c,a,i,t),h=I(e,c),{name:f,...m}=await this.#e.call("write",h,d,n,c).catch(
p=>Z(p,o,a));m.leader!==void 0&&this.#e.dispatcher.noteLeader(I(e,f),m.leader);let l=m.results;return{...m,results:l,partition:this.
partition(e,f)}}async trade(e,t){let n=t?.requestId,i=n||this.#e.newRequestId(),r=I(e[0]?.in.keyspace??"",e[0]?.in.name??
""),o=this.#e.call("write",r,me(i,e,t?.decider),t,i);return n?o.catch(a=>Z(a,n)):o}feed(e,t,n={}){return we(this.#e,e,{group:t,
queue:""},n)}timers(e,t,n={}){return ks(this.#e,e,t,n)}newRequestId(){return this.#e.newRequestId()}setToken(e){this.#e.
dispatcher.setIdentity({token:e.trim(),site:this.site},this.topology)}setSite(e){this.#e.setSite(e)}close(){this.#e.close()}[Symbol.
dispose](){this.close()}};var bs={now:()=>performance.now(),random:Math.random,setTimer(s,e){let t=setTimeout(e,s);return()=>clearTimeout(t)}},R=(s,e)=>e*
(1+s.random())/2;function W(s,e,t){return new Promise(n=>{if(t?.aborted)return n();let i=()=>{r(),t?.removeEventListener(
"abort",i),n()},r=s.setTimer(e,i);t?.addEventListener("abort",i)})}var _s="7400";function vs(s){let e=s.map(t=>t.trim()).filter(Boolean);if(e.length===0)throw new TypeError("give the addr\
ess of at least one node");return e.map(t=>{let n=As(t.includes("://")?t:`https://${Mi(t)}`);if(n&&/^https?:$/.test(n.protocol)&&
!n.username&&!t.endsWith(":"))return n.origin;throw new TypeError(`"${t}" is not an address: write HOST, HOST:PORT, [IPV\
6]:PORT or a URL`)})}function Mi(s){let e=s.replace(/\/+$/,""),[,t="",n]=/^(.*):(\d+)$/.exec(e)??[],i=n&&(!at(e)||at(t)&&
n===_s),[r,o]=i?[t,n]:[e,_s];return at(r)?`[${r}]:${o}`:`${r}:${o}`}var at=s=>As(`https://[${s}]`)!==void 0;function As(s){
try{return new URL(s)}catch{return}}var Si=200,Ei=2e3;async function Y(s,e){let{urls:t,signal:n,timeoutMs:i,site:r=""}=e,o={authorization:`Bearer ${e.token}`};
/^[ -~]+$/.test(r)&&(o["edgeward-site"]=r);let a=s.now();s.lookUp&&await s.lookUp(t,n);let c=new AbortController,u=y("un\
reachable",`none of these answered: ${t.join(", ")}`),d,h=()=>c.abort(),f=s.setTimer(i,h);n?.addEventListener("abort",h),
n?.aborted&&h();let m=new Map,l=async p=>{m.set(p,s.now()+Ei);try{let g=await s.get(`${p}/v1/get-topology`,o,c.signal);d??=
{...ki(JSON.parse(g),e),url:p,tookMs:s.now()-a},h()}catch(g){if(c.signal.aborted)return;u=g instanceof w?g:{...y("unreac\
hable",`${p}: ${g}`),cause:g},u.fate==="refused"&&h()}m.delete(p)};for(let p=0;!c.signal.aborted;p++){let g=t[p%t.length],
S=W(s,Si,c.signal),T=s.now()<(m.get(g)??0)?S:l(g);await(p+1<t.length?Promise.race([T,S]):S)}if(f(),n?.removeEventListener(
"abort",h),d)return d;throw new w(n?.aborted?q(n):u)}function ki(s,{urlOf:e}){if(s.error){let{reason:c="unspecified",fate:u,
message:d=""}=s.error;throw new w({reason:c,message:d,fate:u==="refused"?u:"retry"})}let t=new Map;for(let c of s.zones)
for(let u of c.sites)for(let{id:d=0,client_address:h,public_url:f}of u.nodes??[]){let m=e(h,f||void 0);t.set(d,{id:d,url:m,
site:u.name,zone:c.name})}let n=s.zones.map(({name:c,sites:u,round_trips_ms:d=[]})=>({name:c,sites:u.map(h=>h.name),roundTripsMs:d})),
{cluster:i="",catalog_version:r=0,node:o=0}=s,a=s.one_socket??!1;return{topology:{cluster:i,catalogVersion:r,zones:n,nodes:t,
oneSocket:a},node:t.get(o)}}var bi=1e3,_i=2,Ts={seeds:[],follow:s=>s.topology};async function Rs(s,e,{topology:t,node:n,url:i,tookMs:r},o){let a=[...t.
nodes.values()],c=t.zones.find(g=>g.sites.includes(o)),u=a.filter(g=>g.zone===c?.name),d=u.find(g=>g===n)??u[0],h=n??d,f=e.
urls.filter(g=>a.every(S=>S.url!==g));if(!c||!h||!f.includes(i))return Ts;let l=[...new Set([h,...u.slice(0,_i)])].map(g=>g.
url);try{return await Y(s,{...e,urls:l,timeoutMs:bi+2*r}),Ts}catch(g){if(!(g instanceof w)||e.signal?.aborted)throw g}let p={
seeds:f,url:i,follow(g){f.includes(g.url)&&(p.url=g.url);let S=new Map(g.topology.nodes);for(let T of d?[d]:g.topology.nodes.
values())S.set(T.id,{...T,url:p.url});return{...g.topology,nodes:S,oneSocket:!1}}};return p}var vi={firstRetry:0,laterRetry:1e3,overdueHedge:1e3,stallHedge:1800},_e=class{#e=2e3;#t;constructor(e){this.#t=e}onSuccess(e){
this.#e=Math.min(this.#e+.2+Number(e),2e3)}onTick(e){this.#e=Math.min(this.#e+(e-this.#t)*.1,2e3),this.#t=e}spend(e){let t=this.#e>=
vi[e]+1;return t&&this.#e--,t}};var Ai={calls:{least:30,most:30},recovery:{least:200,most:200},watches:{least:200,most:5e3},nothing:{least:2e3,most:16e3}},
Ti=.75,_={None:0,Stalled:1,Silent:2,Dead:3},ve=class{#e;#t=_.None;#s;#i;#n;#r;#a=0;#o=0;#d=-1/0;#c;constructor(e,t){this.#s=
this.#r=e,this.#e=t}get roundTripMs(){return this.#e}get suspicion(){return this.#t}get uploadMs(){return this.#o*1e-4}isStarved(e){
return e<this.#d}isPongLate(e){return e-(this.#i??e)>=this.#e+120}isInSlowMessage(e){return e-(this.#c??e)>=this.#e+20}onSent(e,t,n){
this.#o+=t,this.#s=Math.min(this.#s,e+this.#f(n,"batch"))}onHeard(e,t,n){if(this.#c=t==="part"?this.#c??e:void 0,t==="po\
ng"&&this.#i!==void 0){let i=Math.min(e-this.#i,4*this.#e+4);this.#e+=(i-this.#e)/4,this.#i=void 0}this.#u(e)>=120&&(this.#d=
e+5e3),t!=="part"&&(this.#a=Math.max(e-this.#r,Ti*this.#a),this.#r=e),this.#s=e+this.#f(n,t),this.#n=void 0,this.#o=0,this.#t=
_.None}onSaidDown(){this.#n&&(this.#n.isSaidDown=!0)}takePing(e){return this.#n||e<this.#s?!1:(this.#i??=e,this.#n={since:e,
excusedMs:this.uploadMs},!0)}judge(e,t,n){if(!this.#n)return;this.#n.excusedMs+=Math.min(t,e-this.#n.since);let i=this.#u(
e),r=n?3e3:0,o=4+this.#e/2,a=this.#n.isSaidDown?Math.min(o,120):120,c=_.None;return i>=2e3+r?c=_.Dead:i>=a+r?c=_.Silent:
i>=o&&(c=_.Stalled),c>this.#t?this.#t=c:void 0}#u(e){return this.#n?e-(this.#n.since+this.#n.excusedMs+this.#e):0}#f(e,t){
if(t==="part")return 100;let{least:n,most:i}=Ai[e];return Math.min(e!=="calls"||t==="pong"?Math.max(2*this.#a,n):2*this.#e+
4,i)}};var Ri=16<<20;function Ls(s){return new Map(Object.entries(s).map(([e,t])=>[t,e]))}var Ii=Ls(H),Ci=Ls(Et),Ae=class{#e;read(e){
let t=Is(e);if(!t.part)return t;let n=(this.#e??=new N).raw(t.part.bytes);if(n.length>Ri)throw new RangeError("a batch i\
s too large");return t.part.isLast?Is(n.take()):void 0}};function Is(s){let e=Tt(new G(s)),{callLimit:t,destinationLimit:n,
maxWaitMs:i,minTimeMs:r,avoid:o,slow:a,cutOff:c}=e,{catalogVersion:u,pong:d,receiving:h,down:f}=e,m={callLimit:t,destinationLimit:n,
maxWaitMs:i,minTimeMs:r,avoid:o,slow:a,cutOff:c},l={replies:e.replies.map(Li),advice:m,catalogVersion:u,pong:d,receiving:h,
down:f};return e.part.length>0&&(l.part={bytes:e.part,isLast:!1}),e.lastPart.length>0&&(l.part={bytes:e.lastPart,isLast:!0}),
e.error&&(l.error=dt(e.error)),l}function Li(s){let e={tag:s.tag,response:Pi(s)};s.successor!==void 0&&(e.successor=s.successor),
s.more&&(e.more=!0),s.error&&(e.error=dt(s.error));for(let t of s.trace){let[n,i]=[e.stages??={},he[t.stage]??"unknown"];
n[i]=(n[i]??0)+t.micros/1e3}return e}function Pi(s){if(s.write)return ct(s.write);if(s.get){let{version:e,leader:t,item:n}=s.
get;return{version:e,leader:t,item:n&&te(n),...Cs(s.get)}}if(s.scan){let{version:e,leader:t,items:n,next:i}=s.scan;return{
version:e,leader:t,items:n.map(te),next:i,...Cs(s.scan)}}if(s.watch)return{...s.watch,changes:s.watch.changes.map(Di)};if(s.
feed)return{...s.feed,records:s.feed.records.map(Ui)};if(s.outcome){let{leader:e,written:t,rejected:n}=s.outcome;return{
leader:e,written:t&&ct(t),rejected:n&&dt(n)}}if(s.location){let{version:e,leader:t,site:n,zone:i,bytes:r,pinned:o}=s.location;
return{version:e,leader:t,site:n,zone:i,bytes:r,pinned:o}}return s.issued?Bi(s.issued):s.count}var qi=2**32-1,Cs=({ageMs:s})=>s===
void 0?{}:{ageMs:s===qi?1/0:s},dt=({reason:s,fate:e,message:t,leader:n,retryAfterMs:i})=>({reason:Ii.get(s)??"unspecifie\
d",fate:Ci.get(e)??"unknown",message:t,leader:n,retryAfterMs:i||void 0}),Oi=864e13;function te({key:s,value:e,version:t,
expiresAtMs:n}){return new ue(s,e,t,n===void 0?void 0:new Date(Math.min(n,Oi)))}function ct({version:s,leader:e,failedCondition:t,
results:n}){return t===void 0?{applied:!0,version:s,leader:e,results:n.map(Ni)}:{applied:!1,version:s,leader:e,failedCondition:t}}
var Ni=s=>s.existed??s.sum??s.max??s.deletedRange??(s.got?.item&&te(s.got.item)),Di=({version:s,edits:e})=>({version:s,edits:e.
map(t=>Ps(t,s))});function Ps({kind:s,key:e,value:t,expired:n,expiresAtMs:i},r){switch(s){case ae.put:return{kind:"put",
key:e,item:te({key:e,value:t,version:r,expiresAtMs:i})};case ae.deleted:return{kind:"deleted",key:e,expired:n};case ae.partition_deleted:
return{kind:"partition_deleted",expired:n};default:throw new RangeError(`an edit is of the unknown kind ${s}`)}}function Ui(s){
let{partition:e,edition:t,version:n,pinned:i}=s,r=s.expiresAtMs===void 0?void 0:new Date(s.expiresAtMs),[o,a]=[{partition:e,
edition:t,version:n,expiresAt:r,pinned:i},new Date(s.timeMs)];switch(s.event){case P.change:{let c=s.edits.map(f=>{let{oldValue:m,
oldValueOmitted:l=!1}=f;return{...Ps(f,n),oldValue:m,oldValueOmitted:l}}),u=s.tradeId?{id:s.tradeId,partners:s.partners}:
void 0,[d,h]=[s.subject||void 0,s.requestId||void 0];return{...o,event:"change",time:a,subject:d,requestId:h,trade:u,edits:c,
wasEmpty:s.wasEmpty}}case P.settings:return{...o,event:"settings",step:s.step,time:a,subject:s.subject||void 0};case P.gap:
return{...o,event:"gap",after:s.after};case P.restored:return{...o,event:"restored",time:a};case P.replaced:return{...o,
event:"replaced",time:a};case P.state:return{...o,event:"state",start:s.start,end:s.end,items:s.items.map(te)};default:throw new RangeError(
`a record is of the unknown event ${s.event}`)}}function Bi({partition:s,endsAtMs:e,write:t}){let n=t&&ct(t);if(!n?.applied)
throw new RangeError("a new partition comes without its first write");return{...n,name:s,endsAt:new Date(e)}}var Te=class{#e=[];#t=[];push(e){this.#e.push(e)}unshift(e){this.#t.push(e)}shift(){return this.#t.length===0&&([this.#t,
this.#e]=[this.#e.reverse(),this.#t]),this.#t.pop()}},X=class{#e;#t=new Map;#s=new Te;#i=0;#n=0;constructor(e){this.#e=e}get size(){
return this.#i}push(e){let t=this.#e(e);this.#t.get(t)?.add(e)||(this.#t.set(t,new Set([e])),this.#s.push(t)),this.#i++}shift(){
let e=this.#r();if(e===void 0)return;let t=this.#s.shift(),n=this.#t.get(t);n.delete(e),this.#i--;let[i]=n,r=this.#r(),o=i&&
r&&r.waitingSince-i.waitingSince>250;return this.#n=o?(this.#n+1)%4:0,i===void 0?this.#t.delete(t):this.#n>0?this.#s.unshift(
t):this.#s.push(t),e}#r(){for(let e;(e=this.#s.shift())!==void 0;){let[t]=this.#t.get(e);if(t!==void 0)return this.#s.unshift(
e),t;this.#t.delete(e)}}delete(e){!this.#t.get(this.#e(e))?.delete(e)||--this.#i>0||(this.#t.clear(),this.#s=new Te)}leading(e){
let t=[];for(let n of this.#t.values())for(let i of n){if(!e(i))break;t.push(i)}return t}},Re=class{#e=new Map;#t=new Map;#s;constructor(e){
this.#s=Math.floor(e)}set(e,t){this.clear(e);let n=Math.max(Math.ceil(t),this.#s);this.#e.set(e,n),this.#t.get(n)?.add(e)||
this.#t.set(n,new Set([e]))}clear(e){let t=this.#e.get(e);if(t===void 0)return;this.#e.delete(e);let n=this.#t.get(t);n.
delete(e),n.size===0&&this.#t.delete(t)}takeDue(e){let t=[],n=i=>this.#t.get(i)?.forEach(r=>t.push(r));if(e-this.#s<1e3)
for(let i=this.#s;i<=e;i++)n(i);else for(let i of this.#t.keys())i<=e&&n(i);this.#s=Math.floor(e)+1;for(let i of t)this.
clear(i);return t}};var Ie=class{#e=new Map;#t=new Map;get holdsNone(){return this.#t.size===0}isClear(e,t){return!this.#t.has(e)&&this.#s(e)<
t}countAwaited(e,t){let n=this.#s(e)+t;n>0?this.#e.set(e,n):this.#e.delete(e)}hold(e){let t=this.#t.get(e.destination)??
new X(n=>n.route.name);this.#t.set(e.destination,t),t.push(e)}release(e){for(let[t,n]of this.#t)if(!(this.#s(t)>=e))return this.#t.
delete(t),n.size>1&&this.#t.set(t,n),n.shift()}delete(e){let t=this.#t.get(e.destination);t?.delete(e),t?.size===0&&this.#t.
delete(e.destination)}leading(e){return[...this.#t.values()].flatMap(t=>t.leading(e))}#s(e){return this.#e.get(e)??0}};var $i=65536,Hi=262144,Fi=20,Gi=1e3,zi=3e3,Ki=2e3,qs={callLimit:0,destinationLimit:0,maxWaitMs:0,minTimeMs:0,avoid:!1,slow:!1,
cutOff:!1},M={Good:0,Slow:1,CutOff:2,Avoided:3,Unreachable:4},Ce=class{node;keepalive;#e;#t;#s=new N;#i=new Ie;#n=new X(
e=>e.route.name);#r=new Set;#a=0;#o=qs;#d=0;#c=0;#u=-1/0;#f=-1/0;#l;constructor(e,t,n,i){this.node=e,this.keepalive=n,this.#e=
t,this.#t=i}get standing(){return this.#o===qs||this.keepalive.suspicion>=_.Silent?M.Unreachable:this.#o.avoid?M.Avoided:
this.isCutOff?M.CutOff:this.#o.slow?M.Slow:M.Good}get isCutOff(){return this.#o.cutOff||this.#l!==void 0}get isClear(){return!this.
isStalled&&this.hasRoom}get isStalled(){return this.keepalive.suspicion!==_.None}get isInExcess(){return this.#o.maxWaitMs>
0}get hasRoom(){return this.#i.holdsNone&&this.#p}get isIdle(){return this.#r.size===0&&!this.#m}get awaited(){return[...this.#r]}get held(){
return this.#S(()=>!0)}movable(e){return this.held.filter(t=>this.#o.avoid||this.#h(e,t))}onServed(e){this.#f=e}isDelivering(e){
return e-this.#f<Ki}isDoubtful(e){return!(this.isInExcess||this.#o.minTimeMs>0||!this.isClear)&&!this.isCutOff&&e-this.#f>=
Gi}doubt(e){this.#l=e+zi}endOldDoubt(e){e>=(this.#l??1/0)&&(this.#l=void 0)}advise(e){this.#o=e}onHeard(e,t){this.keepalive.
onHeard(e,t,this.#x),this.sendHeld(e)}pingIfDue(e){let t=this.keepalive.takePing(e);return t&&os(this.#k(0)),t}noteNewCall(){
this.#c++}offer(e,t){let n=this.#h(e,t);if(this.#i.isClear(t.destination,this.#g)&&n)return this.#E(e,t);t.place="held",
t.node=this.node,n?this.#i.hold(t):this.#n.push(t),this.#t.set(t,t.cutoff),this.keepalive.onSent(e,0,"calls")}sendHeld(e){
let t=[];for(;this.#m;){let i=this.#o.minTimeMs===0&&this.#n.size>0&&this.#p?this.#n.shift():this.#i.release(this.#g);if(!i)
break;e>=i.cutoff?t.push(i):this.#h(e,i)?this.#E(e,i):this.#n.push(i)}for(let n of t)this.#n.push(n)}findExcess(e){return!this.
isInExcess||e<this.#u?[]:(this.#u=e+Fi,this.#S(t=>e-t.waitingSince>this.#o.maxWaitMs))}forget(e){e.place==="held"&&[this.#i,
this.#n].forEach(t=>t.delete(e)),this.#r.delete(e)&&(this.#i.countAwaited(e.destination,-1),e.kind==="watch"&&this.#a--)}close(){
this.#s.clear()}get#p(){return this.#g===1/0}get#g(){return this.standing>M.CutOff||this.#e.bufferedAmount>=Hi?0:this.#d<
this.#o.callLimit?1/0:Math.min(this.#o.destinationLimit,(this.#r.size-this.#a)/2)}get#m(){return!this.#i.holdsNone||this.#n.
size>0}get#x(){return this.#r.size>this.#a||this.#m?"calls":this.#o.avoid||this.#o.slow?"recovery":this.#a>0?"watches":"\
nothing"}#h(e,t){return this.#o.minTimeMs===0||t.hasTimeLeft(e,this.#o.minTimeMs)}#S(e){return this.#n.leading(e).concat(
this.#i.leading(e))}#E(e,t){let n=t.beginAttempt(e,this.node,this.keepalive.roundTripMs);rs(this.#k(n.request.length),n),
this.#d++,this.#r.add(t),this.#i.countAwaited(t.destination,1),t.kind==="watch"&&this.#a++,this.keepalive.onSent(e,n.request.
length,this.#x),this.#t.set(t,t.overdueAt(e+this.keepalive.uploadMs))}#k(e){return this.#s.length+e>$i&&this.#M(),this.#s.
length===0&&queueMicrotask(()=>this.#M()),this.#s}#M(){this.#s.length>0&&this.#e.send(as(this.#s,this.#c).take())}};var b=2,ji=3,Vi=3e3,Os=20,Wi=500,Yi=100,Ns=3,Xi=500,Zi=2e3,Ji=2,Qi=1e3,er=16e3,tr=6e4,ut={dials:0,at:-1/0,gapMs:0},Le=s=>s.
stream?.standing??M.Unreachable,se=s=>Le(s)<=M.Slow,ne=s=>s.socket!==void 0&&!s.stream,Pe=class{#e;#t;#s=new Map;#i=[];#n=b;#r=[];#a=0;#o;#d={
at:-1/0,gapMs:0};#c;#u=new Map;constructor(e,t){this.#e=e,this.#t=t}setTopology(e,t,n){let i=this.#s,r=c=>i.get(c.id)?.node.
url===c.url,o=sr(t,n,c=>r(c)?-1:this.#e.random());this.#s=new Map,this.#u=t.nodes,this.#i=o.map(({nodes:c,roundTripMs:u},d)=>({
links:c.map(f=>{let m=r(f)?i.get(f.id):{node:f,tier:d,since:e,failures:0};return m.tier=d,this.#s.set(f.id,m),m}),roundTripMs:u})),
this.#o=t.oneSocket?this.#o??ut:void 0,this.#p(Math.min(this.#n,o.length)),this.#a=e;let a=new Set(this.#r);return[...i.
values()].flatMap(c=>a.has(c)?[]:this.#h(e,c))}closeAll(e){return this.#o&&=ut,this.#p(b),this.#a=e,this.#c=void 0,[...this.#s.
values()].flatMap(t=>this.#h(e,t))}close(e,t,n){let i=this.#s.get(t),{failures:r}=i,[o]=this.#h(e,i),a=Math.min(Os*2**r,
Wi);i.since=e+(n.retryAfterMs??0)+R(this.#e,a),i.failures=r+1,this.#t.onClosed(o,n)}stream(e){return this.#s.get(e)?.stream}get streams(){
return this.#r.map(e=>e.stream).filter(e=>e!==void 0)}get bestStanding(){return Math.min(M.Unreachable,...this.#r.map(Le))}get isSettled(){
let e=this.#r;return e.some(se)&&!e.some(ne)}get siteLeader(){return this.#c}wayTo(e){let t=this.#s.get(e);if(t&&t.tier<
b&&se(t))return"direct";let n=this.#u.get(e);return n?`zone ${n.zone}`:"unknown"}standIn(e,t){let n=r=>(this.#s.get(r)?.
tier??1/0)<b,i=n(e)||n(t)?t:this.#c;return i===void 0?void 0:this.stream(i)}noteLeader(e){this.#s.get(e)?.tier===0&&(this.#c=
e)}isZoneStarved(e){let t=this.#r.filter(n=>n.tier<b);return 2*t.filter(n=>n.stream?.keepalive.isStarved(e)).length>t.length}doubt(e,t){
let{at:n,gapMs:i}=this.#d,r=this.#s.get(t.node).tier<b;if(!this.#o||!r||e-n<i||!t.isDoubtful(e))return;let o=Math.min(2*
i,er);this.#d={at:e,gapMs:e-n<tr?o:Qi},t.doubt(e)}choose(e,t,n,i){let r=n===void 0?void 0:this.#s.get(n)?.node.site,o,a=1/0,
c=d=>{if(Le(d)>M.CutOff||i?.(d.stream)===!1)return!1;let h=(d.stream.isCutOff?16:0)+(d.node.id===n?8:0)+(d.tier>=b?4:0)+
(Le(d)===M.Slow?2:0)+(d.node.site===r?1:0);return h<a&&(o=d.stream,a=h),h===0},u=t===void 0?void 0:this.#s.get(t);if(u&&
u.tier<b&&c(u))return o;for(let{links:d}of this.#i.slice(0,this.#n))if(d.some((h,f)=>c(d[(e+f)%d.length])))break;return o}maintain(e,t){
for(let n of this.#r.filter(ne))n.since=Math.min(e,n.since+t),!(e-n.since<Vi)&&this.close(e,n.node.id,y("unreachable",`${n.
node.url} did not answer`));if(this.#o)return this.#f(e);this.#g(e);for(let n of this.#r)!n.socket&&e>=n.since&&this.#m(
e,n);return[]}#f(e){let t=this.#r.find(se),n=t?t.tier<b?0:b:1/0,i=[];for(let r of this.#r){if(r.tier<n||r===t)continue;(ne(
r)||se(r)||r.stream?.isIdle)&&i.push(...this.#h(e,r)),r.failures=0}return n===0?this.#o=ut:this.#l(e,this.#i.slice(0,n)),
i}#l(e,t){let{dials:n,at:i,gapMs:r}=this.#o,o=t.some(h=>h.links.some(ne))?Xi:0;if(e-i<Math.max(r,o))return;let a=this.#r.
filter(h=>h.stream?.isCutOff).map(h=>h.node.site),c=({tier:h,node:f})=>h<b&&!a.includes(f.site)?h:h+b,[u]=t.flatMap(({links:h})=>h.
filter(ne).length<Ji?h:[]).filter(h=>!h.socket&&e>=h.since).map(h=>({link:h,lot:c(h)+this.#e.random()})).sort((h,f)=>h.link.
failures-f.link.failures||h.lot-f.lot);if(!u)return;let d=Math.min(Os*2**n,Zi);this.#o={dials:n+1,at:e,gapMs:R(this.#e,d)},
this.#m(e,u.link)}#p(e){this.#n=this.#o?this.#i.length:e,this.#r=this.#i.slice(0,this.#n).flatMap(t=>t.links)}#g(e){let t=this.#i[this.#n-
1],n=this.#i.findIndex(i=>i.links.some(se));if(n<0){let i=Yi+Ns*t.roundTripMs,r=this.#r.every(o=>o.failures>0);this.#n<this.#i.
length&&(r||e-this.#a>=i)&&(this.#p(this.#n+1),this.#a=e)}else if(this.#n>Math.max(b,n+1)&&t.links.every(i=>i.stream?.isIdle??
!0)){for(let i of t.links)this.#h(e,i);this.#p(this.#n-1)}}#m(e,t){let{id:n,url:i}=t.node,r=f=>this.close(this.#e.now(),
n,f),o=f=>r(y("unreachable",`${i}: ${f}`)),a=f=>(...m)=>{t.socket===h&&f(...m)},c=new Ae,u=()=>t.stream&&this.#t.onHeard(
t.stream),d=f=>{let m;try{m=c.read(f)}catch(l){return o(l)}if(!m)return u();if(m.error)return r(m.error);this.#t.onHeard(
t.stream??=this.#x(t,h),m)},h;try{h=this.#e.open(`${i.replace(/^http/,"ws")}/v1/stream`,"edgeward.v1",{onOpen:a(()=>h.send(
this.#t.hello())),onBytes:a(u),onMessage:a(d),onClose:a(o)})}catch(f){return o(f)}t.socket=h,t.since=e}#x(e,t){let n=this.#e.
now(),i=(n-e.since)/(2*Ns),r=new ve(n,Math.max(this.#i[e.tier].roundTripMs,i));return e.failures=0,new Ce(e.node.id,t,r,
this.#t.timers)}#h(e,t){let{socket:n,stream:i}=t;return Object.assign(t,{socket:void 0,stream:void 0,since:e,failures:0}),
i?.close(),n?.close(),i?[i]:[]}};function sr(s,e,t){let n=s.zones.find(a=>a.sites.includes(e));if(!n)throw new w(k("no_s\
uch_site",`there is no site named "${e}"`));let i=s.zones.map(({name:a},c)=>({nodes:[...s.nodes.values()].filter(u=>u.zone===
a),roundTripMs:n.roundTripsMs[c]??0})),[r]=i.splice(s.zones.indexOf(n),1),o=i.map(({nodes:a,roundTripMs:c})=>({nodes:a.map(
d=>({node:d,lot:t(d)})).sort((d,h)=>d.lot-h.lot).slice(0,ji).map(({node:d})=>d),roundTripMs:c}));return[{...r,nodes:r.nodes.
filter(a=>a.site===e)},{...r,nodes:r.nodes.filter(a=>a.site!==e)},...o.sort((a,c)=>a.roundTripMs-c.roundTripMs)]}var qe=class{#e;#t;#s;#i=0;#n=0;#r;constructor(e,t){this.#e=e,this.#t=t,this.#a(e.now(),2)}get isStopped(){return!this.#s}hold(e){
this.#n++,this.#i>e+2&&this.#a(e,2)}release(){this.#n--}stop(){this.#s?.(),this.#s=void 0}#a(e,t){this.#s?.(),this.#i=e+
t,this.#s=this.#e.setTimer(t,this.#o)}#o=()=>{let e=this.#e.now(),t=Math.max(0,e-this.#i-3);this.#r??=e+Math.min(t,250);
let n=e>=this.#r;n&&(this.#r=void 0),this.#a(e,this.#n>0?2:50),this.#t(e,t,n)}};var Ds=100,nr=2e3,ir=1<<18,Us=k("closed","the client is closed"),Oe=class{stats={calls:0,retries:0,hedges:0,overloads:0,
silences:0};#e;#t;#s;#i;#n;#r;#a=new Map;#o=new Set;#d=new Map;#c;#u=y("unreachable","no node is serving");#f={version:0,
node:-1};#l=-1/0;constructor(e,t,n,i){let r=e.now();this.#e=e,this.#c=n,this.#t=i,this.#i=new Re(r),this.#r=new _e(r),this.#s=
new Pe(e,{timers:this.#i,hello:()=>is(this.#c.token,this.#c.site,!e.hearsBytes),onHeard:(o,a)=>this.#R(o,a),onClosed:(o,a)=>this.#P(
o,a)}),this.#s.setTopology(r,t,n.site),this.#n=new qe(e,(...o)=>this.#p(...o)),this.#s.maintain(r,0)}get identity(){return this.#c}get isSettled(){
return this.#s.isSettled}get newestCatalog(){return this.#f}get nearestNode(){if(!(this.#s.bestStanding>M.Slow))return this.#s.
choose(this.stats.calls,void 0,void 0)?.node}start(e){let t=this.#e.now(),n=new le(t,++this.stats.calls,e);return this.#n.
isStopped?n.fail(Us):this.#a.size>=this.#t?n.fail(y("overloaded","this client has too many calls under way")):(this.#a.set(
n.serial,n),n.kind!=="watch"&&this.#n.hold(t),this.#h(t,n)?.noteNewCall()),n}abandon(e,t){e.place!=="ended"&&this.#y(e).
abandon(t)}noteLeader(e,t,n=t){this.#d.size>=ir&&this.#d.clear(),this.#d.set(e.name,n<<16|t),this.#s.noteLeader(t)}setTopology(e){
let t=this.#e.now();this.#_(t,this.#s.setTopology(t,e,this.#c.site))}setIdentity(e,t){if(this.#n.isStopped)return;let n=this.#e.
now(),i=this.#s.setTopology(n,t,e.site);this.#c=e,this.#_(n,[...i,...this.#s.closeAll(n)]),this.#s.maintain(n,0)}redialAvoided(e){
let t=y("not_serving","every node has asked to be avoided");for(let n of this.#s.streams)!(n.standing===M.Avoided&&n.isIdle)&&
!(e&&n.isCutOff)||this.#s.close(this.#e.now(),n.node,t)}close(){this.#n.stop();for(let e of this.#a.values())this.abandon(
e,Us);this.#s.closeAll(this.#e.now())}#p(e,t,n){if(this.#r.onTick(e),n)for(let o of this.#i.takeDue(e))this.#T(e,o);let i=e<
this.#l||this.#s.isZoneStarved(e);for(let o of this.#s.streams)this.#L(e,o,t,i);let r=this.#s.maintain(e,t);r.length>0&&
this.#_(e,r)}#g(e){let t=this.#d.get(e.route.name);if(t===void 0)return;let n=t&65535;if(this.#s.wayTo(n)==="direct")return n;
let i=this.#s.standIn(n,t>>>16);return i?.hasRoom&&!i.isStalled?i.node:n}#m(e){let t=e.wasUnavailable?this.#d.get(e.route.
name):void 0,n=t===void 0?void 0:this.#s.stream(t&65535);return n?.standing===M.CutOff&&n.node!==e.leaving?n:void 0}#x(e){
if(e.kind==="watch")return"watch";let t=this.#d.get(e.route.name);return t===void 0?"unknown":this.#s.wayTo(t&65535)}#h(e,t){
t.destination=`${this.#x(t)}/${t.route.keyspace}`;let n=this.#g(t)??this.#s.siteLeader,i=this.#m(t)??this.#s.choose(t.route.
hash,n,t.leaving);if(!i){t.place="parked",this.#o.add(t),this.#i.set(t,t.cutoff);return}return i.isStalled&&i.hasRoom&&(i=
this.#E(e,t,i.node,"stallHedge")??i),i.offer(e,t),i}#S(e){let t=this.#s.bestStanding<=M.Slow,n=this.#s.streams.filter(o=>t&&
o.isCutOff);for(let o of n.flatMap(a=>a.awaited).filter(a=>e<a.cutoff))this.#w(o),this.#M(e,o);let i=[...this.#o,...this.#s.
streams.flatMap(o=>o.movable(e))];i.sort((o,a)=>o.waitingSince-a.waitingSince);let r=i.filter(o=>e<o.cutoff);for(let o of i)
e<o.cutoff?this.#w(o):this.#b(o);for(let o of r)this.#h(e,o)}#E(e,t,n,i){if(!t.mayHedge(e)||e<this.#l)return;let r=a=>a.
isClear,o=this.#s.choose(t.route.hash,this.#g(t),n,r);if(!(!o||o.node===n||!this.#r.spend(i)))return this.stats.hedges++,
o}#k(e,t,n){let i=this.#E(e,t,t.node,n);return i?(this.#w(t),t.waitingSince=e,i.offer(e,t),!0):!1}#M(e,t){let n=t.retryNeed;
e>=t.cutoff?this.#b(t):!n||this.#r.spend(n)||t.isForsaken(e)?(this.stats.retries++,t.wasRetried=n!==void 0,t.waitingSince=
e,this.#h(e,t)):this.#i.set(t,Math.min(e+R(this.#e,Ds),t.cutoff))}#b(e){e.place==="held"?(this.stats.overloads++,this.#y(
e).fail(Ke(e.node))):e.place==="parked"&&this.#s.bestStanding===M.Avoided?this.#y(e).fail(y("not_serving","every node ha\
s asked to be avoided")):e.hasError?this.#y(e).fail(this.#u):(this.#w(e),this.#i.set(e,e.deadline))}#T(e,t){if((t.place===
"sent"&&this.#s.stream(t.node)?.isDelivering(e)||e<this.#l)&&t.renew(e)&&t.place!=="resting")return this.#i.set(t,t.place===
"sent"?t.deadline:t.cutoff);if(t.place==="held"||t.place==="parked")return this.#b(t);if(e>=t.deadline){let i=y("timed_o\
ut",`no answer came from n${t.node} in time`),r=t.place==="sent"?i:this.#u;this.#y(t).fail(r)}else if(t.place==="resting")
this.#M(e,t);else if(!this.#k(e,t,"overdueHedge")){this.#v(e,this.#s.stream(t.node));let i=e+R(this.#e,Ds);this.#i.set(t,
t.mayHedge(i)?i:t.deadline)}}#R(e,t){let n=this.#e.now(),{standing:i}=e;if(t){e.advise(t.advice),t.catalogVersion>this.#f.
version&&(this.#f={version:t.catalogVersion,node:e.node});for(let o of t.down??[])this.#s.stream(o)?.keepalive.onSaidDown();
for(let o of t.replies)this.#I(n,e,o)}e.onHeard(n,t?t.pong?"pong":"batch":"part");let r=e.keepalive.isPongLate(n)&&t?.replies.
some(o=>o.more);(t?.receiving||r||e.keepalive.isInSlowMessage(n))&&(this.#l=n+nr),e.standing!==i&&this.#S(n)}#I(e,t,n){let i=this.#a.
get(Ot(n.tag));if(!i)return;let r=i.onReply(e,t.node,n),o=(n.response??n.error)?.leader;if(o!==void 0&&this.noteLeader(i.
route,o,n.successor),n.response&&t.onServed(e),n.response&&n.more)return i.push(n.response);if(n.response)return this.#r.
onSuccess(r&&i.wasRetried),this.#y(i).succeed(n.response);let a=n.error??{reason:"unspecified",fate:"unknown",message:"n\
o response"};a.reason==="no_such_keyspace"&&(a={...a,fate:"refused"}),i.onError(a),r&&this.#C(e,i,t,a)}#C(e,t,n,i){this.#w(
t);let r=i.reason==="overloaded",o=i.fate==="refused"||i.reason==="request_id_expired"||i.reason==="request_id_from_futu\
re"||r&&n.isInExcess;r&&(this.stats.overloads++,t.leaving=void 0),(i.reason==="unavailable"||i.reason==="timed_out")&&this.#v(
e,n);let a=i.retryAfterMs??0;t.excuse(a);let c=e+a+R(this.#e,t.backoffMs(a));o||c>=t.cutoff?this.#b(t):this.#i.set(t,c)}#v(e,t){
e>=this.#l&&this.#s.doubt(e,t)}#L(e,t,n,i){t.endOldDoubt(e),t.sendHeld(e);let{hasRoom:r,keepalive:o,node:a}=t;for(let u of t.
findExcess(e))this.#b(u);if(t.pingIfDue(e))return;let c=o.judge(e,n,i);if(c===_.Stalled){let u=r?t.awaited.filter(d=>d.mayHedgeStall):
[];for(let d of u)this.#k(e,d,"stallHedge")}else if(c!==void 0){if(this.#u=y("unreachable",`n${a} went silent`),c===_.Dead)
return this.#s.close(e,a,this.#u);this.stats.silences++,this.#A(e,t.awaited)}}#P(e,t){if(e&&(t.reason==="malformed"||t.reason===
"request_too_large")&&(t=y("unreachable",t.message)),this.#u=t,this.#_(this.#e.now(),e?[e]:[]),t.fate==="refused"&&this.#s.
bestStanding>M.Slow)for(let n of this.#o)this.#y(n).fail(t)}#_(e,t){if(t.length!==0){for(let n of t.flatMap(i=>i.held))n.
place="parked",this.#o.add(n);this.#A(e,t.flatMap(n=>n.awaited))}}#A(e,t){for(let n of t)this.#w(n);for(let n of t)this.#M(
e,n);this.#S(e)}#w(e){e.place==="parked"?this.#o.delete(e):e.place!=="resting"&&this.#s.stream(e.node)?.forget(e),e.place===
"sent"&&(e.leaving=e.node),e.place="resting"}#y(e){return this.#w(e),this.#i.clear(e),this.#a.delete(e.serial),e.kind!==
"watch"&&this.#n.release(),e}};var rr=5e3,or=2e5,ar=250,cr=500,Bs=10,$s=3,Ne=class s{dispatcher;timeoutMs;#e;#t;#s;#i;#n=new AbortController;#r=new WeakMap;#a;#o;static async open(e,t,n){
let{addresses:i,signal:r,timeoutMs:o=rr}=t,a=t.token.trim(),c={urls:vs(i),token:a,timeoutMs:o,signal:r,urlOf:n},u=await Y(
e,c),d=t.site??u.node?.site??"";d&&!u.topology.zones.some(p=>p.sites.includes(d))&&(u=await Y(e,{...c,site:d}));let h=await Rs(
e,c,u,d),f=h.follow(u),m=new s(e,c,h,f,{...t,token:a,site:d}),l=e.now()+ar;for(;!m.dispatcher.isSettled&&e.now()<l;)await W(
e,1);return m}constructor(e,t,n,i,{token:r,site:o,maxCalls:a=or,now:c=Date.now}){this.dispatcher=new Oe(e,i,{token:r,site:o},
a),this.timeoutMs=t.timeoutMs,this.#e=e,this.#t={...t,signal:this.#n.signal},this.#s=n,this.#i=c,this.#a=i,this.#u()}get topology(){
return this.#a}newRequestId(){return Dt(this.#i())}setSite(e){let{identity:t}=this.dispatcher;if(e!==t.site){if(!this.#a.
zones.some(n=>n.sites.includes(e))){this.#o=e;let n=`this client has not heard of a site named "${e}": if it is new, try\
 again`;throw new w(y("no_such_site",n))}this.dispatcher.setIdentity({...t,site:e},this.#a)}}call(e,t,n,{signal:i,timeoutMs:r=this.
timeoutMs,onTrace:o,onPush:a,isPatient:c=e==="watch"}={},u){return new Promise((d,h)=>{if(!(r>0&&r<1/0))throw new RangeError(
"timeoutMs is not a time");if(i?.aborted)throw new w(q(i));let f={kind:e,route:t,request:n,requestId:u,timeoutMs:r,isPatient:c,
onTrace:o,onPush:a,resolve:d,reject:h};i?this.#d(f,i):this.dispatcher.start(f)})}pause(e,t){return W(this.#e,R(this.#e,e),
t)}close(){this.#n.abort(),this.dispatcher.close()}#d(e,t){let n=this.#r.get(t)??this.#c(t),i=()=>this.dispatcher.abandon(
r,q(t));n.add(i);let r=this.dispatcher.start({...e,resolve(o){n.delete(i),e.resolve(o)},reject(o){n.delete(i),e.reject(o)}})}#c(e){
let t=new Set;return e.addEventListener("abort",()=>t.forEach(n=>n()),{once:!0}),this.#r.set(e,t),t}async#u(){let{signal:e}=this.#n,
t=new Set;for(let n=0;!e.aborted;){await W(this.#e,cr,e);let{newestCatalog:i,nearestNode:r,identity:o}=this.dispatcher;n=
r===void 0?n+1:0,n%$s===$s-1&&this.dispatcher.redialAvoided(this.#s.url!==void 0);let c=n%Bs===Bs-1,u=this.#o;if(this.#o=
void 0,i.version<=this.#a.catalogVersion&&!c&&!u)continue;let d=[i.node,r??-1].map(l=>this.#a.nodes.get(l)),h=new Set([...this.#a.
nodes.values()].map(l=>l.url));h.forEach(l=>t.add(l)),this.#s.seeds.forEach(l=>t.delete(l));let f=this.#t.urls.filter(l=>h.
has(l)||!t.has(l)),m=[...d.flatMap(l=>l?.url??[]),...f.length?f:h];try{let l={...this.#t,urls:m,token:o.token,site:u},p=await Y(
this.#e,l),g=p.topology.catalogVersion-this.#a.catalogVersion,S=p.url!==this.#s.url&&this.#s.seeds.includes(p.url);if(e.
aborted||g<=0&&!S)continue;let T=g>0?p:{...p,topology:this.#a},re=this.#s.follow(T);this.dispatcher.setTopology(re),this.#a=
re}catch(l){if(!(l instanceof w))throw l}}}};var dr=24e4,Hs=". Is the node up, and this page's origin in its --allow-origin?",ht=-1/0,ur={...bs,hearsBytes:!1,async get(s,e,t){
return(await fetch(s,{headers:e,signal:t,cache:"no-store"})).text()},open(s,e,t){return performance.now()-ht<dr?hr(s,e,t):
Fs(s,e,t)}};function Fs(s,e,t){let n=new WebSocket(s,e),i=!1;return n.binaryType="arraybuffer",n.onopen=()=>{i=!0,t.onOpen()},
n.onmessage=({data:r})=>t.onMessage(new Uint8Array(r)),n.onclose=({code:r})=>{i||(ht=performance.now()),t.onClose(`the s\
ocket closed with code ${r}${i?"":Hs}`)},n}function hr(s,e,t){let n=new AbortController,i,r=s.replace(/^ws/,"http").replace(
/v1\/stream$/,"livez");return fetch(r,{mode:"no-cors",cache:"no-store",signal:n.signal}).then(()=>{n.signal.aborted||(i=
Fs(s,e,t))}).catch(o=>{ht=performance.now(),t.onClose(`${o}${Hs}`)}),{get bufferedAmount(){return i?.bufferedAmount??0},
send:o=>i?.send(o),close(){n.abort(),i?.close()}}}async function Gs(s){let e=(t,n)=>n??`https://${t}`;return new be(await Ne.
open(ur,s,e))}var v=s=>document.getElementById(s),fr=s=>new Promise(e=>setTimeout(e,s)),zs=(s,e)=>Math.hypot(s.x-e.x,(s.y-e.y)/2),lt=s=>JSON.
parse(s.text),pt=s=>{v("trouble").textContent=s.message};addEventListener("unhandledrejection",({reason:s})=>pt(s));addEventListener(
"error",({error:s})=>pt(s));async function Ks(s){let e={authorization:`Bearer ${location.hash.split("=")[1]}`},t=await(await fetch(
s,{method:"POST",headers:e})).json();if(t.error)throw new Error(t.error.message);return t}var{name:ie,token:lr,addresses:pr}=await Ks(
"/game/join"),$e=await Gs({addresses:pr,token:lr,site:"paris"}),js=$e.partition("local","game/world"),Vs=s=>$e.partition(
"local",`game/player/${s}`),gt=Vs(ie),Ws=[...document.querySelectorAll("section")],A={x:5,y:20+Math.random()*60},De={...A},
ft=new Map,Be=[],Ue,Ys=(s,e)=>gt.put(`input/${s}`,e);function gr(){let s=Math.min(1,.9/zs(A,De));A.x+=(De.x-A.x)*s,A.y+=
(De.y-A.y)*s,mt(ie,"player me",A).textContent=ie,$e.setSite(Ws[Math.min(2,Math.floor(A.x/100*3))].dataset.site)}async function mr(){
let s=performance.now();({leader:Ue}=await gt.put("input/position",JSON.stringify(A),{ttlMs:1e4}));let e=$e.topology.nodes.
get(Ue??-1);v("latency").textContent=`${(performance.now()-s).toFixed(0)} ms`,v("leader").textContent=`n${Ue} in ${e?.site}`,
v("trouble").textContent="";for(let t of Ws)t.classList.toggle("leads",e?.zone.endsWith(t.dataset.site)===!0);for(let t of ft.
values())zs(A,lt(t))<2&&await Ys(t.key,ie)}async function wr(){for await(let{items:s}of js.mirror({prefix:"lantern/"})){
for(let e of ft.keys())s.has(e)||Xs(e);for(let[e,t]of s)mt(e,"lantern",lt(t));ft=s}}async function yr(){for await(let{items:s}of gt.
mirror({prefix:"lantern/"}))Be=[...s.keys()],v("lanterns").textContent=String(Be.length)}async function xr(){let s=new Set(
[ie]);for await(let{items:e}of js.mirror({prefix:"player/"}))for(let t of e.keys()){let n=t.slice(7);s.has(n)||(s.add(n),
Mr(n).finally(()=>s.delete(n)))}}async function Mr(s){for await(let{items:e}of Vs(s).mirror({prefix:"input/position"})){
let t=e.get("input/position");if(!t)return Xs(s);let n=mt(s,"player",lt(t));n.textContent=s,n.onclick=i=>{i.stopPropagation(),
Be[0]&&Ys(Be[0],s)}}}function mt(s,e,{x:t,y:n}){let i=v(s)??v("map").appendChild(document.createElement("div"));return Object.
assign(i.style,{left:`${t}%`,top:`${n}%`}),Object.assign(i,{id:s,className:e})}function Xs(s){document.getElementById(s)?.
remove()}v("map").onclick=({clientX:s,clientY:e})=>{let{left:t,top:n,width:i,height:r}=v("map").getBoundingClientRect();
De={x:(s-t)/i*100,y:(e-n)/r*100}};v("kill").onclick=()=>Ks(`/demo/kill/node/${Ue}`);v("again").setAttribute("href",location.
href);setInterval(gr,30);for(let s of[wr,yr,xr])s();for(;;)await Promise.all([mr().catch(pt),fr(100)]);
