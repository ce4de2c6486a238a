// Generated from sdk/typescript by `npm run bundle`.
var Gt=new TextEncoder,Ve=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),Xt=56320,Wt=/([\udc80-\udcff])/u;function M(i){
if(typeof i=="string")return i;try{return Ve.decode(i)}catch{return Array.from(i,e=>String.fromCharCode(e<128?e:Xt+e)).join(
"")}}function Vt(i){if(typeof i!="string")return i;if(!Wt.test(i))return Gt.encode(i);let t=i.split(Wt);return Uint8Array.
from(t.flatMap((e,s)=>s%2?e.charCodeAt(0)-Xt:[...Gt.encode(e)]))}var Kt=["unknown","retry","refused"],O={unspecified:0,overloaded:1,not_serving:2,unavailable:3,timed_out:4,too_many_watches:5,
unreachable:6,too_many_connections:7,not_placed:8,bad_token:10,token_expired:11,token_revoked:12,forbidden:13,no_such_keyspace:20,
no_such_partition:21,no_such_site:22,no_such_route:23,keyspace_exists:24,cannot_place:25,overtaken:26,pinned:27,catalog_full:28,
unsafe_change:29,malformed:30,bad_name:31,empty_key:32,key_too_large:33,value_too_large:34,too_many_steps:35,transaction_too_large:36,
request_too_large:37,partition_full:38,not_an_integer:39,overflow:40,results_full:41,bad_request_id:50,request_id_reused:51,
request_id_from_future:52,request_id_expired:53,changes_gone:54,finished:55},p=class extends Error{name="EdgewardError";reason;fate;requestId;birthZone;retryAfterMs;constructor({
reason:t,fate:e,message:s,requestId:n,birthZone:r,retryAfterMs:o,cause:a}){super(s,a===void 0?void 0:{cause:a}),this.reason=
t,this.fate=e,this.requestId=n,this.birthZone=r,this.retryAfterMs=o}},g=(i,t)=>({reason:i,fate:"retry",message:t}),S=(i,t)=>({
reason:i,fate:"refused",message:t}),q=i=>({...g("aborted","the call was aborted"),cause:i.reason});function z(i,t,e){if(!(i instanceof
p))throw i;let{reason:s,fate:n,retryAfterMs:r,cause:o}=i,{message:a,requestId:h}=i;if(n!=="unknown"){if(!t||Ke(s))throw i;
a+="; an earlier call with this request ID may have applied",h=t}let c={reason:s,message:a,requestId:h,birthZone:e,retryAfterMs:r,
cause:o};throw new p({...c,fate:"unknown"})}function Ke(i){let t=O[i];return t>=O.unsafe_change&&t<=O.request_id_reused||
i==="no_such_keyspace"}var j=(i,t)=>i instanceof p&&i.reason===t;var N=class{key;value;version;expiresAt;constructor(t,e,s,n){this.key=t,this.value=e,this.version=s,this.expiresAt=n}get text(){
return M(this.value)}get integer(){let{text:t}=this;if(!/^[-+]?\d+$/.test(t))throw new SyntaxError(`${this.key} does not\
 hold an integer`);return BigInt(t)}},Y=["unknown","retry","link","admission","turn","lookup","creation","redirect","for\
ward","handoff","election","sync","replication","reply"];var G=class{#t;#e=new Map;#s;#n={};constructor(t){this.#t=t}onSent(t,e){this.#e.set(e,t)}onReply(t,e,s,n){let r=this.#e.
get(e);if(r===void 0)return;let o=this.#s&&this.#s.at<=r?this.#s:void 0;o||(this.#n={}),this.#s={node:s,at:t},this.#i("r\
etry",r-(o?.at??this.#t));let a=Object.values(n??{}).reduce((h,c)=>h+c,0);this.#i(n?"link":"unknown",t-r-a);for(let h of Y)
this.#i(h,n?.[h]??0)}get trace(){return this.#s&&{node:this.#s.node,stages:this.#n}}#i(t,e){e>0&&(this.#n[t]=(this.#n[t]??
0)+e)}};var Ze=1e3,Je=2e3,Qe=500,ts=4096,es=4,ss=250,xt=256;function P(i,t){let e=`${i}/${t}`,s=2166136261;for(let n=0;n<e.length;n++)
s=Math.imul(s^e.charCodeAt(n),16777619);return{name:e,hash:s>>>2}}var Mt=i=>g("overloaded",`n${i} had no room for the ca\
ll in time`),Zt=i=>Math.floor(i/xt),W=class{serial;kind;route;place="resting";node=-1;waitingSince;leaving;#t;#e;wasRetried=!1;#s;#n=0;#i=0;#r;constructor(t,e,s){
this.serial=e,this.kind=s.kind,this.route=s.route,this.#s=t+s.timeoutMs,this.waitingSince=t,this.#t=s,this.#e=s.onTrace&&
this.kind!=="watch"?new G(t):void 0}get deadline(){return this.#s}get cutoff(){return this.#s-Math.min(Qe,this.#t.timeoutMs/
10)}get mayHedgeStall(){return this.#n<=1&&this.#t.request.length<ts}get hasError(){return this.#r!==void 0}get retryNeed(){
if(this.kind!=="watch")return this.#n<=1?"firstRetry":"laterRetry"}get backoffMs(){return Math.min(es*2**this.#n,ss)}renew(t){
return!this.#t.isPatient||t<this.cutoff?!1:(this.#s=t+this.#t.timeoutMs,!0)}excuse(t){this.#t.isPatient&&(this.#s+=t)}hasTimeLeft(t,e){
return this.#n>0?!0:this.#s-t>=Math.min(e,this.#t.timeoutMs*3/4)}mayHedge(t){return(this.kind==="read"||this.kind==="wri\
te")&&t<this.cutoff}overdueAt(t){let e=t+Ze*2**(this.#n-1);return this.mayHedge(e)?e:this.deadline}beginAttempt(t,e,s){let{
request:n,timeoutMs:r}=this.#t;t-this.waitingSince>r/2&&(this.#r??=Mt(e)),this.place="sent",this.node=e,this.#n++,this.#i++,
this.#e?.onSent(t,this.#o);let o=this.deadline-t,a=Math.min(Je,o/3)+2*s,h=Math.floor(Math.max(o-a,o/4,1));return{tag:this.#o,
timeoutMs:h,request:n,isTraced:this.#e!==void 0}}onReply(t,e,{tag:s,stages:n}){return this.#e?.onReply(t,s,e,n),this.place===
"sent"&&s===this.#o}onError(t){t.fate!=="unknown"&&this.#i--,this.#r=t}succeed(t){this.#a(),this.#t.resolve(t)}fail(t){this.
abandon(this.#r??t)}abandon(t){if(this.#i>0&&(this.kind==="write"||this.kind==="placement")){let e=t.fate==="unknown"?"":
"; an attempt may yet apply",{requestId:s}=this.#t;t={...t,fate:"unknown",message:t.message+e,requestId:s}}else t.fate===
"unknown"&&t.reason!=="request_id_expired"&&(t={...t,fate:"retry"});this.#a(),this.#t.reject(new p(t))}get#o(){return this.
serial*xt+this.#n%xt}#a(){this.place="ended";let t=this.#e?.trace;t&&queueMicrotask(()=>this.#t.onTrace?.(t))}};var Et=i=>({test:"exists",key:i,exists:!0}),_t=i=>({test:"exists",key:i,exists:!1});function Jt(i,t,e){return{test:"vers\
ion",key:i,is:t,operand:e}}function X(i,t,e){return{kind:"put",key:i,value:t,ttlMs:e?.ttlMs}}var bt=i=>({kind:"remove",key:i}),Qt=(i,t)=>({kind:"ad\
d",key:i,delta:t});var K=0,is=1,V=2,ns=5,rs=10,te=4096,os=1<<18,v=class{#t=new Uint8Array(te);#e=0;get length(){return this.#e}uint(t,e){if(e===
void 0)return this;if(!Number.isSafeInteger(e)||e<0)throw new RangeError(`${e} is not a whole number of zero or more`);return this.#n(
t,K),this.#i(e),this}bool(t,e){return e===void 0?this:this.uint(t,e?1:0)}uint64(t,e){if(e===void 0)return this;if(BigInt.
asUintN(64,e)!==e)throw new RangeError(`${e} is not a version`);for(this.#n(t,K);e>0x7fn;e>>=7n)this.#t[this.#e++]=Number(
e&0x7fn)|128;return this.#t[this.#e++]=Number(e),this}sint64(t,e){if(typeof e=="number"&&!Number.isSafeInteger(e))throw new RangeError(
`${e} is not a safe integer: use a bigint`);let s=BigInt(e);if(BigInt.asIntN(64,s)!==s)throw new RangeError(`${s} is bey\
ond 64 bits`);return this.uint64(t,s<<1n^s>>63n)}optionalBytes(t,e){return e===void 0?this:this.bytes(t,e)}bytes(t,e){if(typeof e==
"string"&&this.#s(t,e))return this;let s=Vt(e);if(!ArrayBuffer.isView(s)||s.BYTES_PER_ELEMENT!==1)throw new TypeError(`e\
xpected a string or a Uint8Array, and got ${typeof e}`);return this.#n(t,V),this.#i(s.length),this.raw(s)}raw(t){return this.#r(
t.length),this.#t.set(t,this.#e),this.#e+=t.length,this}message(t,e){this.#n(t,V);let s=++this.#e;e(this);let n=this.#e-
s,r=0;for(let o=n>>>7;o>0;o>>>=7)r++;return r>0&&(this.#r(r),this.#t.copyWithin(s+r,s,s+n)),this.#e=s-1,this.#i(n),this.#e+=
n,this}take(){let t=this.#t.slice(0,this.#e);return this.clear(),t}clear(){this.#e=0,this.#t.length>os&&(this.#t=new Uint8Array(
te))}#s(t,e){if(e.length>127)return!1;let s=this.#e;this.#n(t,V),this.#i(e.length),this.#r(e.length);for(let n=0;n<e.length;n++){
let r=e.charCodeAt(n);if(r>127)return this.#e=s,!1;this.#t[this.#e++]=r}return!0}#n(t,e){this.#r(2*rs),this.#i(t<<3|e)}#i(t){
for(;t>127;t=Math.floor(t/128))this.#t[this.#e++]=t%128|128;this.#t[this.#e++]=t}#r(t){if(this.#e+t<=this.#t.length)return;
let e=new Uint8Array(Math.max(2*this.#t.length,this.#e+t));e.set(this.#t),this.#t=e}},kt=new v;function U(i){return kt.clear(),
i(kt),kt.take()}var T=class{#t;#e=0;#s;#n=-1;#i=K;constructor(t){this.#t=new Uint8Array(t.buffer,t.byteOffset,t.length),
this.#s=t.length}next(){if(this.#e===this.#n&&this.#r(),this.#e===this.#s)return 0;let t=this.uint();if(t<8||t>4294967295)
throw new RangeError("a field has no valid number");return this.#i=t&7,this.#n=this.#e,t>>>3}uint(){for(let t=0,e=1;e<2**
64;e*=128){let s=this.#t[this.#o(1)];if(t+=(s&127)*e,s<128)return t}throw new RangeError("an integer is too long")}bool(){
return this.uint()!==0}uint64(){let t=this.#e,e=this.uint();return Number.isSafeInteger(e)?BigInt(e):this.#t.subarray(t,
this.#e).reduceRight((n,r)=>n<<7n|BigInt(r&127),0n)}sint64(){let t=this.uint64();return t>>1n^-(t&1n)}bytes(){return this.#t.
slice(this.#o(this.uint()),this.#e)}text(){return M(this.#t.subarray(this.#o(this.uint()),this.#e))}message(t){let e=this.#s,
s=this.#o(this.uint()),n=this.#e;this.#e=s,this.#s=n;let r=t(this);return this.#e=n,this.#s=e,r}#r(){if(this.#i===K)this.
uint();else if(this.#i===V)this.#o(this.uint());else if(this.#i===is)this.#o(8);else if(this.#i===ns)this.#o(4);else throw new RangeError(
"a field has an unknown type")}#o(t){if(t>this.#s-this.#e)throw new RangeError("the message is cut short");return this.#e+=
t,this.#e-t}};function vt({keyspace:i,name:t,key:e,value:s,version:n}){return U(r=>r.bytes(1,i).bytes(2,t).bytes(3,e).optionalBytes(4,
s).uint64(5,n))}function ee(i){let t=new T(i),s={keyspace:"",name:"",key:"",value:new Uint8Array,version:0n};for(let n;n=
t.next();)n===1?s.keyspace=t.text():n===2?s.name=t.text():n===3?s.key=t.text():n===4?s.value=t.bytes():n===5&&(s.version=
t.uint64());return s}var tt="~transfer/out/",B="~transfer/in/",as={missing:"the item is not in the source, or changed while the transfer bega\
n",occupied:"the destination's key is in use",not_begun:"the transfer did not begin",blocked:"the destination's key came\
 into use: free it, or finish the transfer with another",destination_finished:"the destination has finished, so the item\
 may never have arrived",interrupted:"the transfer was interrupted, so finish the source's unfinished transfers"},_=class extends Error{name="\
TransferError";reason;constructor(t,e){super(as[t]+(e?`: ${e.message}`:""),e&&{cause:e}),this.reason=t}},Z=class{id;source;destination;key;value;constructor(t,e,s,n,r){
this.id=t,this.source=e,this.destination=s,this.key=n,this.value=r}async finish({as:t=this.key,...e}={}){let s=et(e),n=B+
this.id,r=[Et(n),_t(t)],o=this.destination.transact([bt(n),X(t,this.value)],{...s,when:r}),a=await J(o).catch(Q("interru\
pted"));if(a?.applied===!1&&a.failedCondition===1)throw new _("blocked");if(await J(this.source.delete(tt+this.id,s)).catch(
Q("interrupted")),!a)throw new _("destination_finished")}};async function se(i,t,e,s){let n=await i.get(t,s).catch(Q("no\
t_begun"));if(!n)throw new _("missing");await(await At(i,n,e,s)).finish(s)}async function At(i,t,e,s){let[n,r,o]=[i.newRequestId(),
M(s.as??t.key),et(s)],a=Uint8Array.from(t.value),h=vt({...i,key:t.key,version:t.version});if(!(await e.transact([X(B+n,h)],
{...o,when:[_t(r)]}).catch(Q("not_begun"))).applied)throw new _("occupied");let d=vt({...e,key:r,value:a}),l=[Et(t.key),
Jt(t.key,"==",t.version)],f=new _("missing");try{if((await i.transact([bt(t.key),X(tt+n,d)],{...o,when:l})).applied)return new Z(
n,i,e,r,a)}catch(u){if(!(u instanceof p))throw u;if(u.fate==="unknown")throw new _("interrupted",u);f=new _("not_begun",
u)}throw await e.delete(B+n,o).catch(()=>{}),f}async function ie(i,t){let e=[];for await(let{id:s,record:n}of re(i,tt,t))
e.push(new Z(s,i,i.sibling(n),n.key,n.value));return e}async function ne(i,t){let e=et(t),s=0;for await(let{id:n,record:r}of re(
i,B,e)){let o=i.sibling(r);(await J(o.get(r.key,e)))?.version!==r.version&&(await J(o.get(tt+n,e))||(await i.delete(B+n,
e),s++))}return s}async function*re(i,t,e){for await(let{key:s,value:n}of i.scan({...et(e),prefix:t})){let r;try{r=ee(n)}catch{
throw new p(S("malformed",`${s} in ${i} is not a transfer's record`))}yield{id:s.slice(t.length),record:r}}}var et=({signal:i,
timeoutMs:t,onTrace:e})=>({signal:i,timeoutMs:t,onTrace:e});function J(i){return i.catch(t=>j(t,"finished")?void 0:Promise.
reject(t))}function Q(i){return t=>{throw t instanceof p?new _(i,t):t}}var cs=8e3,ds=200,us=1e3,fs=3;async function*Tt(i,t){let{prefix:e,signal:s}=t,{after:n}=t,r=()=>i.step(e,n,{signal:s,timeoutMs:cs});
for(;;){let{through:o,changes:a}=await he(i,s,r);(n===void 0||o>n)&&(n=o),yield{through:n,changes:a}}}async function Rt(i,t,e=s=>s()){
let{prefix:s,signal:n}=t,r=new Map,o=c=>e(()=>i.step(s,c,{signal:n})),a,h;do{await o();let c=await e(()=>i.page({prefix:s,
start:h},us,n));for(let d of c.items)r.set(d.key,d);for(a??=c.version;a<c.version;){let{through:d,changes:l}=await o(a);
ae(r,l),d>a&&(a=d)}h=c.next}while(h!==void 0);return{version:a,items:r}}async function*oe(i,t){let{signal:e}=t;for(let s=1;;s++)
try{let n=await Rt(i,t,r=>he(i,e,r));s=0,yield n;for await(let{through:r,changes:o}of Tt(i,{...t,after:n.version}))o.length!==
0&&(n={version:r,items:ae(new Map(n.items),o)},yield n)}catch(n){if(!j(n,"changes_gone")||s===fs)throw n}}function ae(i,t){
for(let e of t.flatMap(s=>s.edits))e.kind==="put"?i.set(e.key,e.item):e.kind==="deleted"?i.delete(e.key):i.clear();return i}
async function he(i,t,e){for(;;){try{return await e()}catch(s){if(!(s instanceof p&&s.fate!=="refused")||s.reason==="abo\
rted")throw s}await i.pause(ds,t)}}var ps=(8<<20)-128,gs=65472,ms=/[\ud800-\udfff]/u,ws=["==","!=","<","<=",">",">="];function m(i,{keyspace:t,name:e},s){let n=U(
r=>r.message(i,o=>{o.bytes(1,$(t)).bytes(2,e),s?.(o)}));if(n.length>ps)throw new p(S("request_too_large",`${n.length} by\
tes are too many`));return n}var ce=(i,t)=>m(3,i,e=>e.bytes(3,t)),It=(i,t,e,s)=>m(6,i,n=>Ct(n,3,t).uint(6,Ot(e)).bool(7,
s)),de=(i,t)=>m(20,i,e=>Ct(e,3,t)),ue=(i,t)=>m(8,i,e=>e.bytes(3,t)),fe=(i,t,e)=>m(9,i,s=>s.optionalBytes(3,t).uint64(4,e)),
le=(i,t,e,s,n)=>m(4,i,r=>r.bytes(3,t).bytes(4,e).bytes(5,s).uint(6,st(n))),pe=(i,t,e)=>m(5,i,s=>s.bytes(3,t).bytes(4,e));
function ge(i,t,e,s){return Re(e.length+s.length),m(7,i,n=>{n.bytes(3,t);for(let r of e)n.message(4,()=>ys(n,r));for(let r of s)
n.message(5,()=>Te(n,r))})}function me(i,t,e,s,n){return Re(n.length),m(17,i,r=>{r.bytes(3,t).bytes(4,$(e)).uint(5,st(s));
for(let o of n)r.message(6,()=>Te(r,o))})}var we=(i,t)=>m(11,i,e=>e.bytes(3,t)),ye=(i,t,e)=>m(12,i,s=>s.bytes(3,t).uint(
4,st(e))),Se=(i,t)=>m(10,i,e=>e.bytes(3,$(t))),xe=i=>m(13,i),Lt=()=>1+Math.floor(Math.random()*2**52),Me=(i,t)=>m(14,i,e=>e.
bytes(3,$(t)).uint(4,Lt())),Ee=(i,t)=>m(15,i,e=>e.bytes(3,$(t)).uint(4,Lt())),_e=i=>m(15,i,t=>t.uint(4,Lt())),be=(i,t,e)=>U(
s=>s.bytes(1,i).bytes(2,t).bool(3,e));function ke(i,{tag:t,timeoutMs:e,request:s,isTraced:n}){i.message(1,r=>{r.uint(1,t).
uint(2,Ot(e)).raw(s),n&&r.bool(16,!0)})}var ve=i=>i.bool(2,!0),Ae=(i,t)=>i.uint(3,t);function Ct(i,t,{start:e,end:s,prefix:n}){
return i.optionalBytes(t,e).optionalBytes(t+1,s).optionalBytes(t+2,n)}function ys(i,t){if(i.bytes(1,t.key),t.test==="exi\
sts")return i.bool(3,t.exists);switch(i.uint(2,ws.indexOf(t.is)),t.test){case"version":return i.uint64(4,t.operand);case"\
value":return i.bytes(5,t.operand);case"integer":return i.sint64(6,t.operand)}}function Te(i,t){switch(t.kind){case"put":
return i.message(1,()=>i.bytes(1,t.key).bytes(2,t.value).uint(3,st(t.ttlMs)));case"remove":return i.message(2,()=>i.bytes(
1,t.key));case"add":return i.message(3,()=>i.bytes(1,t.key).sint64(2,t.delta));case"get":return i.message(4,()=>i.bytes(
1,t.key));case"max":return i.message(5,()=>i.bytes(1,t.key).sint64(2,t.value));case"removeRange":return i.message(6,()=>Ct(
i,1,t).uint(4,Ss(t.limit)))}}function $(i){if(typeof i!="string")throw new TypeError(`expected a string, and got ${typeof i}`);
if(!ms.test(i))return i;throw new p(S("malformed",`${JSON.stringify(i)} is not valid Unicode`))}function Re(i){if(!(i<=gs))
throw new p(S("too_many_steps",`${i} steps are too many`))}function st(i){if(i!==void 0){if(typeof i!="number"||i<0)throw new RangeError(
`${i} is not a time in milliseconds`);return Math.ceil(i)}}function Ss(i){if(i===void 0||typeof i=="number"&&i>=1)return Ot(
i);throw new RangeError(`${i} is not a limit: it must be at least 1`)}var Ot=i=>i===void 0?void 0:Math.min(i,4294967295);var xs=1e3,it=class i{keyspace;name;#t;#e;constructor(t,e,s){this.keyspace=e,this.name=s,this.#t=t,this.#e=P(e,s)}toString(){
return this.#e.name}async get(t,e){return(await this.lookUp(t,e)).item}async lookUp(t,e){return this.#i("read",ce(this,t),
e)}scan(t={}){return this.#s(D(t))}async*#s(t){let{limit:e=1/0,start:s,end:n}=t;for(;e>0;){let r=Math.min(e,xs),{items:o,
next:a}=await this.page({...t,start:s,end:n,limit:r});if(yield*o,a===void 0)return;e-=o.length,t.reverse?n=a:s=a}}async page(t={}){
let e=It(this,t,t.limit,t.reverse);return this.#i("read",e,t)}async count(t={}){return(await this.#i("read",de(this,t),t)).
count}async put(t,e,s){return this.#r(s,n=>le(this,n,t,e,s?.ttlMs))}async delete(t,e){let s=await this.#r(e,n=>pe(this,n,
t));return s.applied&&s.results[0]===!0}async add(t,e,s){return(await this.transact([Qt(t,e)],s)).results[0]}async transact(t,e){
return this.#r(e,s=>ge(this,s,e?.when??[],t))}async outcome(t,e){let s=ue(this,t),{written:n,rejected:r}=await this.#i("\
read",s,e);return r?{applied:!1,rejection:new p(r)}:n}async destroy(t){return this.#r(t,e=>we(this,e))}async expireIn(t,e){
return this.#r(e,s=>ye(this,s,t??void 0))}watch(t){return Ms(this.updates(t))}updates(t={}){return Tt(this.#n,D(t))}snapshot(t={}){
return Rt(this.#n,D(t))}mirror(t={}){return oe(this.#n,D(t))}async create(t=this.#t.dispatcher.identity.site,e){return this.#i(
"placement",Se(this,t),e)}async locate(t){return this.#i("read",xe(this),t)}async moveTo(t,e){return this.#i("placement",
Me(this,t),e)}async pin(t,e){return this.#i("placement",Ee(this,t),e)}async unpin(t){return this.#i("placement",_e(this),
t)}transfer(t,e,s={}){return se(this,t,e,D(s))}beginTransfer(t,e,s={}){return At(this,t,e,s)}unfinishedTransfers(t={}){return ie(
this,t)}sweepTickets(t={}){return ne(this,t)}sibling({keyspace:t,name:e}){return new i(this.#t,t,e)}newRequestId(){return this.#t.
newRequestId()}get#n(){return{page:(t,e,s)=>this.#i("read",It(this,t,e),{signal:s,isPatient:!0}),step:(t,e,s)=>this.#i("\
watch",fe(this,t,e),s),pause:(t,e)=>this.#t.pause(t,e)}}#i(t,e,s){return this.#t.call(t,this.#e,e,s)}#r(t,e){let s=t?.requestId,
n=s||this.#t.newRequestId(),r=this.#t.call("write",this.#e,e(n),t,n);return s?r.catch(o=>z(o,s)):r}};function D(i){let t=u=>u instanceof
Uint8Array?M(u):u,{prefix:e,start:s,end:n,as:r,reverse:o,limit:a,after:h,signal:c,timeoutMs:d,onTrace:l}=i;return{...{prefix:t(
e),start:t(s),end:t(n),as:t(r)},reverse:o,limit:a,after:h,signal:c,timeoutMs:d,onTrace:l}}async function*Ms(i){for await(let{
changes:t}of i)yield*t}var nt=class{#t;constructor(t){this.#t=t}get site(){return this.#t.dispatcher.identity.site}get zone(){return this.topology.
zones.find(t=>t.sites.includes(this.site)).name}get topology(){return this.#t.topology}get stats(){return{...this.#t.dispatcher.
stats}}partition(t,e){return new it(this.#t,t,M(e))}async issue(t,e,s){let{lifetimeMs:n,prefix:r="",requestId:o}=s;if(o&&
!s.birthZone){let C="with a requestId, give the birthZone of its first attempt";throw new p(S("malformed",C))}let a=s.birthZone||
this.zone,h=o||this.newRequestId(),c={keyspace:t,name:M(r)},d=me(c,h,a,n,e),l=P(t,h),{name:f,...u}=await this.#t.call("w\
rite",l,d,s,h).catch(C=>z(C,o,a));u.leader!==void 0&&this.#t.dispatcher.noteLeader(P(t,f),u.leader);let y=u.results;return{
...u,results:y,partition:this.partition(t,f)}}newRequestId(){return this.#t.newRequestId()}setToken(t){this.#t.dispatcher.
setIdentity({token:t,site:this.site},this.topology)}setSite(t){let{dispatcher:e}=this.#t;t!==this.site&&e.setIdentity({...e.
identity,site:t},this.topology)}close(){this.#t.close()}[Symbol.dispose](){this.close()}};var Le={now:()=>performance.now(),random:Math.random,setTimer(i,t){let e=setTimeout(t,i);return()=>clearTimeout(e)}},k=(i,t)=>t*
(1+i.random())/2;function R(i,t,e){return new Promise(s=>{if(e?.aborted)return s();let n=()=>{r(),e?.removeEventListener(
"abort",n),s()},r=i.setTimer(t,n);e?.addEventListener("abort",n)})}var Es={firstRetry:0,laterRetry:1e3,overdueHedge:1e3,stallHedge:1800},rt=class{#t=2e3;#e;constructor(t){this.#e=t}onSuccess(t){
this.#t=Math.min(this.#t+.2+Number(t),2e3)}onTick(t){this.#t=Math.min(this.#t+(t-this.#e)*.1,2e3),this.#e=t}spend(t){let e=this.#t>=
Es[t]+1;return e&&this.#t--,e}};var Ce={calls:30,watches:200,nothing:2e3},x={None:0,Stalled:1,Silent:2,Dead:3},ot=class{#t;#e=x.None;#s;#n;#i;#r=0;#o=-1/0;#a;constructor(t,e){
this.#s=t,this.#t=e}get roundTripMs(){return this.#t}get suspicion(){return this.#e}get uploadMs(){return this.#r*1e-4}isStarved(t){
return t<this.#o}isInSlowMessage(t){return t-(this.#a??t)>=this.#t+20}onSent(t,e,s){this.#r+=e,this.#s=Math.min(this.#s,
t+this.#c(s,"batch"))}onHeard(t,e,s){if(this.#a=e==="part"?this.#a??t:void 0,e==="pong"&&this.#n!==void 0){let n=Math.min(
t-this.#n,4*this.#t+4);this.#t+=(n-this.#t)/4,this.#n=void 0}this.#h(t)>=120&&(this.#o=t+5e3),this.#s=t+this.#c(s,e),this.#i=
void 0,this.#r=0,this.#e=x.None}takePing(t){return this.#i||t<this.#s?!1:(this.#n??=t,this.#i={since:t,excusedMs:this.uploadMs},
!0)}judge(t,e,s){if(!this.#i)return;this.#i.excusedMs+=Math.min(e,t-this.#i.since);let n=this.#h(t),r=s?3e3:0,o=x.None;return n>=
2e3+r?o=x.Dead:n>=120+r?o=x.Silent:n>=4+this.#t/2&&(o=x.Stalled),o>this.#e?this.#e=o:void 0}#h(t){return this.#i?t-(this.#i.
since+this.#i.excusedMs+this.#t):0}#c(t,e){return e==="part"?100:t!=="calls"||e==="pong"?Ce[t]:Math.min(2*this.#t+4,Ce.calls)}};var _s=16<<20,qe=new Uint8Array,bs=new Map(Object.entries(O).map(([i,t])=>[t,i])),at=class{#t;read(t){let e=Oe(t);if(!e.
part)return e;let s=(this.#t??=new v).raw(e.part.bytes);if(s.length>_s)throw new RangeError("a batch is too large");return e.
part.isLast?Oe(s.take()):void 0}};function Oe(i){let t=new T(i),e={callLimit:0,maxWaitMs:0,minTimeMs:0,avoid:!1,slow:!1},
s={replies:[],advice:e,catalogVersion:0,pong:!1};for(let n;n=t.next();)n===1?s.replies.push(t.message(vs)):n===2?s.catalogVersion=
t.uint():n===3?e.avoid=t.bool():n===4?s.pong=t.bool():n===5?e.callLimit=t.uint():n===6?e.maxWaitMs=t.uint():n===7?e.slow=
t.bool():n===8?s.receiving=t.bool():n===9?e.minTimeMs=t.uint():n===13?s.part={bytes:t.bytes(),isLast:!1}:n===14?s.part={
bytes:t.bytes(),isLast:!0}:n===15&&(s.error=t.message(qt));return s}var ks={3:Ts,4:Pt,5:Rs,6:Ns,7:Ps,8:$s,9:Ds,12:Is};function vs(i){
let t={tag:0,response:void 0};for(let e;e=i.next();){let s=ks[e];s?t.response=i.message(s):e===1?t.tag=i.uint():e===2?t.
error=i.message(qt):e===15&&i.message(()=>As(i,t.stages??={}))}return t}function As(i,t){let e="unknown",s=0;for(let n;n=
i.next();)n===1?e=Y[i.uint()]??"unknown":n===2&&(s=i.uint());t[e]=(t[e]??0)+s/1e3}function qt(i){let t={reason:"unspecif\
ied",fate:"unknown",message:""};for(let e;e=i.next();)e===1?t.reason=bs.get(i.uint())??"unspecified":e===2?t.fate=Kt[i.uint()]??
"unknown":e===3?t.message=i.text():e===4?t.leader=i.uint():e===6&&(t.retryAfterMs=i.uint());return t}function A(i,t){let e=0n,
s;for(let n;n=i.next();)n===1?e=i.uint64():n===2?s=i.uint():t(n);return{version:e,leader:s}}function Nt(i){let[t,e,s]=["",
qe,0n],n;for(let r;r=i.next();)r===1?t=i.text():r===2?e=i.bytes():r===3?s=i.uint64():r===4&&(n=new Date(i.uint()));return new N(
t,e,s,n)}function Ts(i){let t,{version:e,leader:s}=A(i,n=>{n===3&&(t=i.message(Nt))});return{version:e,leader:s,item:t}}
function Rs(i){let t=[],e,{version:s,leader:n}=A(i,r=>{r===3?t.push(i.message(Nt)):r===4&&(e=i.text())});return{version:s,
leader:n,items:t,next:e}}function Is(i){let t=0,{version:e,leader:s}=A(i,n=>{n===3&&(t=i.uint())});return{version:e,leader:s,
count:t}}function Pt(i){let t=[],e,{version:s,leader:n}=A(i,r=>{r===3?e=i.uint():r===4&&t.push(i.message(Ls))});return e===
void 0?{applied:!0,version:s,leader:n,results:t}:{applied:!1,version:s,leader:n,failedCondition:e}}function Ls(i){let t;
for(let e;e=i.next();)e===1?t=i.bool():e===2?t=i.sint64():e===3?t=i.message(Cs):e===4?t=i.message(Os):e===5&&(t=i.message(
qs));return t}function Cs(i){for(let t;t=i.next();)if(t===1)return i.message(Nt)}function Os(i){let t={value:0n,raised:!1};
for(let e;e=i.next();)e===1?t.value=i.sint64():e===2&&(t.raised=i.bool());return t}function qs(i){let t={count:0,more:!1};
for(let e;e=i.next();)e===1?t.count=i.uint():e===2&&(t.more=i.bool());return t}function Ns(i){let t,e,{leader:s}=A(i,n=>{
n===3?t=i.message(Pt):n===4&&(e=i.message(qt))});return{leader:s,written:t,rejected:e}}function Ps(i){let t=[],{version:e,
leader:s}=A(i,n=>{n===3&&t.push(i.message(Us))});return{through:e,leader:s,changes:t}}function Us(i){let t=[],e=0n;for(let s;s=
i.next();)s===1?e=i.uint64():s===2&&t.push(i.message(Bs));return{version:e,edits:t.map(s=>s(e))}}function Bs(i){let[t,e,
s,n]=[0,"",qe,!1],r;for(let o;o=i.next();)o===1?t=i.uint():o===2?e=i.text():o===3?s=i.bytes():o===4?n=i.bool():o===5&&(r=
new Date(i.uint()));if(t===1)return()=>({kind:"deleted",key:e,expired:n});if(t===2)return()=>({kind:"partition_deleted",
expired:n});if(t!==0)throw new RangeError(`an edit is of the unknown kind ${t}`);return o=>({kind:"put",key:e,item:new N(
e,s,o,r)})}function $s(i){let[t,e,s]=["","",0],n,{version:r,leader:o=0}=A(i,a=>{a===3?t=i.text():a===4?e=i.text():a===5?
s=i.uint():a===10&&(n=i.text())});return{version:r,leader:o,site:t,zone:e,bytes:s,pinned:n}}function Ds(i){let[t,e]=["",
0],s;for(let n;n=i.next();)n===1?t=i.text():n===2?e=i.uint():n===3&&(s=i.message(Pt));if(!s?.applied)throw new RangeError(
"a new partition comes without its first write");return{...s,name:t,endsAt:new Date(e)}}var ht=class{#t=[];#e=[];push(t){this.#t.push(t)}shift(){return this.#e.length===0&&([this.#e,this.#t]=[this.#t.reverse(),
this.#e]),this.#e.pop()}},H=class{#t;#e=new Map;#s=new ht;#n=0;constructor(t){this.#t=t}get size(){return this.#n}push(t){
let e=this.#t(t);this.#e.get(e)?.add(t)||(this.#e.set(e,new Set([t])),this.#s.push(e)),this.#n++}shift(){for(let t;(t=this.#s.
shift())!==void 0;){let e=this.#e.get(t),[s]=e;if(e.size>1?this.#s.push(t):this.#e.delete(t),s!==void 0)return e.delete(
s),this.#n--,s}}delete(t){!this.#e.get(this.#t(t))?.delete(t)||--this.#n>0||(this.#e.clear(),this.#s=new ht)}leading(t){
let e=[];for(let s of this.#e.values())for(let n of s){if(!t(n))break;e.push(n)}return e}},ct=class{#t=new Map;#e=new Map;#s;constructor(t){
this.#s=Math.floor(t)}set(t,e){this.clear(t);let s=Math.max(Math.ceil(e),this.#s);this.#t.set(t,s),this.#e.get(s)?.add(t)||
this.#e.set(s,new Set([t]))}clear(t){let e=this.#t.get(t);if(e===void 0)return;this.#t.delete(t);let s=this.#e.get(e);s.
delete(t),s.size===0&&this.#e.delete(e)}takeDue(t){let e=[],s=n=>this.#e.get(n)?.forEach(r=>e.push(r));if(t-this.#s<1e3)
for(let n=this.#s;n<=t;n++)s(n);else for(let n of this.#e.keys())n<=t&&s(n);this.#s=Math.floor(t)+1;for(let n of e)this.
clear(n);return e}};var Hs=65536,Fs=262144,zs=20,Ne={callLimit:0,maxWaitMs:0,minTimeMs:0,avoid:!1,slow:!1},w={Good:0,Slow:1,Avoided:2,Unreachable:3},
dt=class{node;keepalive;#t;#e;#s=new v;#n=new H(t=>t.route.name);#i=new H(t=>t.route.name);#r=new Set;#o=0;#a=Ne;#h=0;#c=0;#u=-1/0;constructor(t,e,s,n){
this.node=t,this.keepalive=s,this.#t=e,this.#e=n}get standing(){return this.#a===Ne||this.keepalive.suspicion>=x.Silent?
w.Unreachable:this.#a.avoid?w.Avoided:this.#a.slow?w.Slow:w.Good}get isStalled(){return this.keepalive.suspicion!==x.None}get isInExcess(){
return this.#a.maxWaitMs>0}get hasRoom(){return this.#n.size===0&&this.#f}get isIdle(){return this.#r.size===0&&!this.#d}get awaited(){
return[...this.#r]}get held(){return this.#m(()=>!0)}movable(t){return this.held.filter(e=>this.#a.avoid||this.#l(t,e))}advise(t){
this.#a=t}onHeard(t,e){this.keepalive.onHeard(t,e,this.#M),this.sendHeld(t)}pingIfDue(t){let e=this.keepalive.takePing(t);
return e&&ve(this.#y(0)),e}noteNewCall(){this.#c++}offer(t,e){let s=this.#l(t,e);if(this.hasRoom&&s)return this.#w(t,e);
e.place="held",e.node=this.node,(s?this.#n:this.#i).push(e),this.#e.set(e,e.cutoff),this.keepalive.onSent(t,0,"calls")}sendHeld(t){
for(;this.#d&&this.#f;){let s=(this.#a.minTimeMs===0?this.#i.shift():void 0)??this.#n.shift();if(!s)return;this.#l(t,s)?
this.#w(t,s):this.#i.push(s)}}findExcess(t){return!this.isInExcess||t<this.#u?[]:(this.#u=t+zs,this.#m(e=>t-e.waitingSince>
this.#a.maxWaitMs))}forget(t){t.place==="held"?[this.#n,this.#i].forEach(e=>e.delete(t)):this.#r.delete(t)&&t.kind==="wa\
tch"&&this.#o--}close(){this.#s.clear()}get#f(){let t=this.standing<=w.Slow,e=this.#h<this.#a.callLimit;return t&&e&&this.#t.
bufferedAmount<Fs}get#d(){return this.#n.size+this.#i.size>0}get#M(){return this.#r.size>this.#o||this.#d?"calls":this.#o>
0||this.#a.avoid||this.#a.slow?"watches":"nothing"}#l(t,e){return this.#a.minTimeMs===0||e.hasTimeLeft(t,this.#a.minTimeMs)}#m(t){
return this.#i.leading(t).concat(this.#n.leading(t))}#w(t,e){let s=e.beginAttempt(t,this.node,this.keepalive.roundTripMs);
ke(this.#y(s.request.length),s),this.#h++,this.#r.add(e),e.kind==="watch"&&this.#o++,this.keepalive.onSent(t,s.request.length,
this.#M),this.#e.set(e,e.overdueAt(t+this.keepalive.uploadMs))}#y(t){return this.#s.length+t>Hs&&this.#S(),this.#s.length===
0&&queueMicrotask(()=>this.#S()),this.#s}#S(){this.#s.length>0&&this.#t.send(Ae(this.#s,this.#c).take())}};var I=2,js=3,Ys=3e3,Gs=20,Ws=500,Xs=100,Pe=3,Bt=i=>i.stream?.standing??w.Unreachable,Ut=i=>Bt(i)<=w.Slow,ut=class{#t;#e;#s=new Map;#n=[];#i=I;#r=[];#o=0;#a;constructor(t,e){
this.#t=t,this.#e=e}setTopology(t,e,s){let n=this.#s,r=h=>n.get(h.id)?.node.url===h.url,o=Vs(e,s,h=>r(h)?-1:this.#t.random());
this.#s=new Map,this.#n=o.map(({nodes:h,roundTripMs:c},d)=>({links:h.map(f=>{let u=r(f)?n.get(f.id):{node:f,tier:d,since:t,
failures:0};return u.tier=d,this.#s.set(f.id,u),u}),roundTripMs:c})),this.#h(Math.min(this.#i,o.length)),this.#o=t;let a=new Set(
this.#r);return[...n.values()].flatMap(h=>a.has(h)?[]:this.#d(t,h))}closeAll(t){return this.#h(I),this.#o=t,this.#a=void 0,
[...this.#s.values()].flatMap(e=>this.#d(t,e))}close(t,e,s){let n=this.#s.get(e),{failures:r}=n,[o]=this.#d(t,n),a=Math.
min(Gs*2**r,Ws);n.since=t+k(this.#t,a),n.failures=r+1,this.#e.onClosed(o,s)}stream(t){return this.#s.get(t)?.stream}get streams(){
return this.#r.map(t=>t.stream).filter(t=>t!==void 0)}get bestStanding(){return Math.min(w.Unreachable,...this.#r.map(Bt))}get isSettled(){
let t=this.#r;return t.some(Ut)&&!t.some(e=>e.socket&&!e.stream)}get siteLeader(){return this.#a}noteLeader(t){this.#s.get(
t)?.tier===0&&(this.#a=t)}isZoneStarved(t){let e=this.#r.filter(s=>s.tier<I);return 2*e.filter(s=>s.stream?.keepalive.isStarved(
t)).length>e.length}choose(t,e,s,n){let r=s===void 0?void 0:this.#s.get(s)?.node.site,o,a=1/0,h=d=>{if(!Ut(d)||n?.(d.stream)===
!1)return!1;let l=(d.node.id===s?8:0)+(d.tier>=I?4:0)+(Bt(d)===w.Slow?2:0)+(d.node.site===r?1:0);return l<a&&(o=d.stream,
a=l),l===0},c=e===void 0?void 0:this.#s.get(e);if(c&&c.tier<I&&h(c))return o;for(let{links:d}of this.#n.slice(0,this.#i))
if(d.some((l,f)=>h(d[(t+f)%d.length])))break;return o}maintain(t,e){this.#c(t);for(let s of this.#r)if(!s.socket)t>=s.since&&
this.#u(t,s);else if(!s.stream){if(s.since=Math.min(t,s.since+e),t-s.since<Ys)continue;this.close(t,s.node.id,g("unreach\
able",`${s.node.url} did not answer`))}}#h(t){this.#i=t,this.#r=this.#n.slice(0,t).flatMap(e=>e.links)}#c(t){let e=this.#n[this.#i-
1],s=this.#n.findIndex(n=>n.links.some(Ut));if(s<0){let n=Xs+Pe*e.roundTripMs,r=this.#r.every(o=>o.failures>0);this.#i<this.#n.
length&&(r||t-this.#o>=n)&&(this.#h(this.#i+1),this.#o=t)}else if(this.#i>Math.max(I,s+1)&&e.links.every(n=>n.stream?.isIdle??
!0)){for(let n of e.links)this.#d(t,n);this.#h(this.#i-1)}}#u(t,e){let{id:s,url:n}=e.node,r=f=>this.close(this.#t.now(),
s,f),o=f=>r(g("unreachable",`${n}: ${f}`)),a=f=>(...u)=>{e.socket===l&&f(...u)},h=new at,c=()=>e.stream&&this.#e.onHeard(
e.stream),d=f=>{let u;try{u=h.read(f)}catch(y){return o(y)}if(!u)return c();if(u.error)return r(u.error);this.#e.onHeard(
e.stream??=this.#f(e,l),u)},l;try{l=this.#t.open(`${n.replace(/^http/,"ws")}/v1/stream`,"edgeward.v1",{onOpen:a(()=>l.send(
this.#e.hello())),onBytes:a(c),onMessage:a(d),onClose:a(o)})}catch(f){return o(f)}e.socket=l,e.since=t}#f(t,e){let s=this.#t.
now(),n=(s-t.since)/(2*Pe),r=new ot(s,Math.max(this.#n[t.tier].roundTripMs,n));return t.failures=0,new dt(t.node.id,e,r,
this.#e.timers)}#d(t,e){let{socket:s,stream:n}=e;return Object.assign(e,{socket:void 0,stream:void 0,since:t,failures:0}),
n?.close(),s?.close(),n?[n]:[]}};function Vs(i,t,e){let s=i.zones.find(a=>a.sites.includes(t));if(!s)throw new p(S("no_s\
uch_site",`there is no site named "${t}"`));let n=i.zones.map(({name:a},h)=>({nodes:[...i.nodes.values()].filter(c=>c.zone===
a),roundTripMs:s.roundTripsMs[h]??0})),[r]=n.splice(i.zones.indexOf(s),1),o=n.map(({nodes:a,roundTripMs:h})=>({nodes:a.map(
d=>({node:d,lot:e(d)})).sort((d,l)=>d.lot-l.lot).slice(0,js).map(({node:d})=>d),roundTripMs:h}));return[{...r,nodes:r.nodes.
filter(a=>a.site===t)},{...r,nodes:r.nodes.filter(a=>a.site!==t)},...o.sort((a,h)=>a.roundTripMs-h.roundTripMs)]}var ft=class{#t;#e;#s;#n=0;#i=0;#r;constructor(t,e){this.#t=t,this.#e=e,this.#o(t.now(),2)}get isStopped(){return!this.#s}hold(t){
this.#i++,this.#n>t+2&&this.#o(t,2)}release(){this.#i--}stop(){this.#s?.(),this.#s=void 0}#o(t,e){this.#s?.(),this.#n=t+
e,this.#s=this.#t.setTimer(e,this.#a)}#a=()=>{let t=this.#t.now(),e=Math.max(0,t-this.#n-3);this.#r??=t+Math.min(e,250);
let s=t>=this.#r;s&&(this.#r=void 0),this.#o(t,this.#i>0?2:50),this.#e(t,e,s)}};var Ue=100,Ks=2e3,Zs=1<<18,Be=S("closed","the client is closed"),lt=class{stats={calls:0,retries:0,hedges:0,overloads:0,
silences:0};#t;#e;#s;#n;#i;#r;#o=new Map;#a=new Set;#h=new Map;#c;#u=g("unreachable","no node is serving");#f={version:0,
node:-1};#d=-1/0;constructor(t,e,s,n){let r=t.now();this.#t=t,this.#c=s,this.#e=n,this.#n=new ct(r),this.#r=new rt(r),this.#s=
new ut(t,{timers:this.#n,hello:()=>be(this.#c.token,this.#c.site,!t.hearsBytes),onHeard:(o,a)=>this.#k(o,a),onClosed:(o,a)=>this.#R(
o,a)}),this.#s.setTopology(r,e,s.site),this.#i=new ft(t,(...o)=>this.#M(...o)),this.#s.maintain(r,0)}get identity(){return this.#c}get isSettled(){
return this.#s.isSettled}get newestCatalog(){return this.#f}get nearestNode(){return this.#s.choose(this.stats.calls,void 0,
void 0)?.node}start(t){let e=this.#t.now(),s=new W(e,++this.stats.calls,t);return this.#i.isStopped?s.fail(Be):this.#o.size>=
this.#e?s.fail(g("overloaded","this client has too many calls under way")):(this.#o.set(s.serial,s),s.kind!=="watch"&&this.#i.
hold(e),this.#l(e,s)?.noteNewCall()),s}abandon(t,e){t.place!=="ended"&&this.#p(t).abandon(e)}noteLeader(t,e){this.#h.size>=
Zs&&this.#h.clear(),this.#h.set(t.name,e),this.#s.noteLeader(e)}setTopology(t){let e=this.#t.now();this.#E(e,this.#s.setTopology(
e,t,this.#c.site))}setIdentity(t,e){if(this.#i.isStopped)return;let s=this.#t.now(),n=this.#s.setTopology(s,e,t.site);this.#c=
t,this.#E(s,[...n,...this.#s.closeAll(s)]),this.#s.maintain(s,0)}close(){this.#i.stop();for(let t of this.#o.values())this.
abandon(t,Be);this.#s.closeAll(this.#t.now())}#M(t,e,s){if(this.#r.onTick(t),s)for(let r of this.#n.takeDue(t))this.#b(t,
r);let n=t<this.#d||this.#s.isZoneStarved(t);for(let r of this.#s.streams)this.#T(t,r,e,n);this.#s.maintain(t,e)}#l(t,e){
let s=this.#h.get(e.route.name)??this.#s.siteLeader,n=this.#s.choose(e.route.hash,s,e.leaving);if(!n){e.place="parked",this.#a.
add(e),this.#n.set(e,e.cutoff);return}return n.isStalled&&n.hasRoom&&(n=this.#w(t,e,n.node,"stallHedge")??n),n.offer(t,e),
n}#m(t){let e=[...this.#a,...this.#s.streams.flatMap(n=>n.movable(t))];e.sort((n,r)=>n.waitingSince-r.waitingSince);let s=e.
filter(n=>t<n.cutoff);for(let n of e)t<n.cutoff?this.#g(n):this.#x(n);for(let n of s)this.#l(t,n)}#w(t,e,s,n){if(!e.mayHedge(
t)||t<this.#d)return;let r=c=>!c.isStalled&&c.hasRoom,{hash:o,name:a}=e.route,h=this.#s.choose(o,this.#h.get(a),s,r);if(!(!h||
h.node===s||!this.#r.spend(n)))return this.stats.hedges++,h}#y(t,e,s){let n=this.#w(t,e,e.node,s);return n?(this.#g(e),e.
waitingSince=t,n.offer(t,e),!0):!1}#S(t,e){let s=e.retryNeed;t>=e.cutoff?this.#x(e):!s||this.#r.spend(s)?(this.stats.retries++,
e.wasRetried=s!==void 0,e.waitingSince=t,this.#l(t,e)):this.#n.set(e,Math.min(t+k(this.#t,Ue),e.cutoff))}#x(t){t.place===
"held"?(this.stats.overloads++,this.#p(t).fail(Mt(t.node))):t.place==="parked"&&this.#s.bestStanding===w.Avoided?this.#p(
t).fail(g("not_serving","every node has asked to be avoided")):t.hasError?this.#p(t).fail(this.#u):(this.#g(t),this.#n.set(
t,t.deadline))}#b(t,e){if(t<this.#d&&e.renew(t)&&e.place!=="resting")return this.#n.set(e,e.place==="sent"?e.deadline:e.
cutoff);if(e.place==="held"||e.place==="parked")return this.#x(e);if(t>=e.deadline){let s=g("timed_out",`no answer came \
from n${e.node} in time`),n=e.place==="sent"?s:this.#u;this.#p(e).fail(n)}else if(e.place==="resting")this.#S(t,e);else if(!this.#y(
t,e,"overdueHedge")){let s=t+k(this.#t,Ue);this.#n.set(e,e.mayHedge(s)?s:e.deadline)}}#k(t,e){let s=this.#t.now(),{standing:n}=t;
if(e){t.advise(e.advice),e.catalogVersion>this.#f.version&&(this.#f={version:e.catalogVersion,node:t.node});for(let r of e.
replies)this.#v(s,t,r)}t.onHeard(s,e?e.pong?"pong":"batch":"part"),(e?.receiving||t.keepalive.isInSlowMessage(s))&&(this.#d=
s+Ks),t.standing!==n&&this.#m(s)}#v(t,e,s){let n=this.#o.get(Zt(s.tag));if(!n)return;let r=n.onReply(t,e.node,s),o=(s.response??
s.error)?.leader;if(o!==void 0&&this.noteLeader(n.route,o),s.response)return this.#r.onSuccess(r&&n.wasRetried),this.#p(
n).succeed(s.response);let a=s.error??{reason:"unspecified",fate:"unknown",message:"no response"};n.onError(a),r&&this.#A(
t,n,e,a)}#A(t,e,s,n){this.#g(e);let r=n.reason==="overloaded",o=n.fate==="refused"||n.reason==="request_id_expired"||n.reason===
"request_id_from_future"||r&&s.isInExcess;r&&(this.stats.overloads++,e.leaving=void 0),e.excuse(n.retryAfterMs??0);let a=t+
(n.retryAfterMs??0)+k(this.#t,e.backoffMs);o||a>=e.cutoff?this.#x(e):this.#n.set(e,a)}#T(t,e,s,n){e.sendHeld(t);let{hasRoom:r,
keepalive:o,node:a}=e;for(let c of e.findExcess(t))this.#x(c);if(e.pingIfDue(t))return;let h=o.judge(t,s,n);if(h===x.Stalled){
let c=r?e.awaited.filter(d=>d.mayHedgeStall):[];for(let d of c)this.#y(t,d,"stallHedge")}else if(h!==void 0){if(this.#u=
g("unreachable",`n${a} went silent`),h===x.Dead)return this.#s.close(t,a,this.#u);this.stats.silences++,this.#_(t,e.awaited)}}#R(t,e){
if(t&&(e.reason==="malformed"||e.reason==="request_too_large")&&(e=g("unreachable",e.message)),this.#u=e,this.#E(this.#t.
now(),t?[t]:[]),e.fate==="refused"&&this.#s.bestStanding>w.Slow)for(let s of this.#a)this.#p(s).fail(e)}#E(t,e){if(e.length!==
0){for(let s of e.flatMap(n=>n.held))s.place="parked",this.#a.add(s);this.#_(t,e.flatMap(s=>s.awaited))}}#_(t,e){for(let s of e)
this.#g(s);for(let s of e)this.#S(t,s);this.#m(t)}#g(t){t.place==="parked"?this.#a.delete(t):t.place!=="resting"&&this.#s.
stream(t.node)?.forget(t),t.place==="sent"&&(t.leaving=t.node),t.place="resting"}#p(t){return this.#g(t),this.#n.clear(t),
this.#o.delete(t.serial),t.kind!=="watch"&&this.#i.release(),t}};var L=Array.from({length:256},(i,t)=>t.toString(16).padStart(2,"0")),Js=10,pt=new Uint8Array(256*Js),$t=pt.length;function $e(i){
$t===pt.length&&(crypto.getRandomValues(pt),$t=0);let t=()=>pt[$t++],e=()=>L[t()]+L[t()],s=Math.floor(i).toString(16).padStart(
12,"0"),n=L[112|t()&15]+L[t()],r=L[128|t()&63]+L[t()];return`${s.slice(0,8)}-${s.slice(8)}-${n}-${r}-${e()}${e()}${e()}`}var Qs=200;async function Dt(i,t){let{urls:e,signal:s,timeoutMs:n}=t,r=new AbortController,o=g("unreachable",`none of th\
ese answered: ${e.join(", ")}`),a,h=()=>r.abort(),c=i.setTimer(n,h);s?.addEventListener("abort",h),s?.aborted&&h();let d=new Set,
l=async f=>{d.add(f);try{let u=await i.get(`${f}/v1/get-topology`,t.token,r.signal);a??=ti(JSON.parse(u),t),h()}catch(u){
if(r.signal.aborted)return;o=u instanceof p?u:{...g("unreachable",`${f}: ${u}`),cause:u},o.fate==="refused"&&h()}d.delete(
f)};for(let f=0;!r.signal.aborted;f++){let u=e[f%e.length],y=R(i,Qs,r.signal),C=d.has(u)?y:l(u);await(f+1<e.length?Promise.
race([C,y]):y)}if(c(),s?.removeEventListener("abort",h),a)return a;throw new p(s?.aborted?q(s):o)}function ti(i,{urlOf:t}){
if(i.error){let{reason:a="unspecified",fate:h,message:c=""}=i.error;throw new p({reason:a,message:c,fate:h==="refused"?h:
"retry"})}let e=new Map;for(let a of i.zones)for(let h of a.sites)for(let{id:c=0,client_address:d,public_url:l}of h.nodes??
[]){let f=t(d,l||void 0);e.set(c,{id:c,url:f,site:h.name,zone:a.name})}let s=i.zones.map(({name:a,sites:h,round_trips_ms:c=[]})=>({
name:a,sites:h.map(d=>d.name),roundTripsMs:c})),{cluster:n="",catalog_version:r=0,node:o=0}=i;return{topology:{cluster:n,
catalogVersion:r,zones:s,nodes:e},site:e.get(o)?.site??""}}var ei=5e3,si=2e5,ii=250,ni=500,De=10,gt=class i{dispatcher;timeoutMs;#t;#e;#s;#n=new AbortController;#i=new WeakMap;#r;static async open(t,e,s){
let{addresses:n,token:r,signal:o,timeoutMs:a=ei}=e;if(n.length===0)throw new TypeError("give the address of at least one\
 node");let c={urls:n.map(y=>new URL(y.includes("://")?y:`https://${y}`).origin),token:r,timeoutMs:a,signal:o,urlOf:s},{
topology:d,site:l}=await Dt(t,c),f=new i(t,c,d,{...e,site:e.site??l}),u=t.now()+ii;for(;!f.dispatcher.isSettled&&t.now()<
u;)await R(t,1);return f}constructor(t,e,s,{token:n,site:r,maxCalls:o=si,now:a=Date.now}){this.dispatcher=new lt(t,s,{token:n,
site:r},o),this.timeoutMs=e.timeoutMs,this.#t=t,this.#e={...e,signal:this.#n.signal},this.#s=a,this.#r=s,this.#h()}get topology(){
return this.#r}newRequestId(){return $e(this.#s())}call(t,e,s,{signal:n,timeoutMs:r=this.timeoutMs,onTrace:o,isPatient:a=t===
"watch"}={},h){return new Promise((c,d)=>{if(!(r>0&&r<1/0))throw new RangeError("timeoutMs is not a time");if(n?.aborted)
throw new p(q(n));let l={kind:t,route:e,request:s,requestId:h,timeoutMs:r,isPatient:a,onTrace:o,resolve:c,reject:d};n?this.#o(
l,n):this.dispatcher.start(l)})}pause(t,e){return R(this.#t,k(this.#t,t),e)}close(){this.#n.abort(),this.dispatcher.close()}#o(t,e){
let s=this.#i.get(e)??this.#a(e),n=()=>this.dispatcher.abandon(r,q(e));s.add(n);let r=this.dispatcher.start({...t,resolve(o){
s.delete(n),t.resolve(o)},reject(o){s.delete(n),t.reject(o)}})}#a(t){let e=new Set;return t.addEventListener("abort",()=>e.
forEach(s=>s()),{once:!0}),this.#i.set(t,e),e}async#h(){let{signal:t}=this.#n;for(let e=0;!t.aborted;){await R(this.#t,ni,
t);let{newestCatalog:s,nearestNode:n,identity:r}=this.dispatcher;e=n===void 0?e+1:0;let o=e%De===De-1;if(s.version<=this.#r.
catalogVersion&&!o)continue;let h=[...[s.node,n??-1].map(c=>this.#r.nodes.get(c)).flatMap(c=>c?.url??[]),...this.#e.urls];
try{let c={...this.#e,urls:h,token:r.token},{topology:d}=await Dt(this.#t,c);if(t.aborted||d.catalogVersion<=this.#r.catalogVersion)
continue;this.dispatcher.setTopology(d),this.#r=d}catch(c){if(!(c instanceof p))throw c}}}};var ri={...Le,hearsBytes:!1,async get(i,t,e){let s={authorization:`Bearer ${t}`};return(await fetch(i,{headers:s,signal:e,
cache:"no-store"})).text()},open(i,t,{onOpen:e,onMessage:s,onClose:n}){let r=new WebSocket(i,t),o=". Is the node up, and\
 this page's origin in its --allow-origin?";return r.binaryType="arraybuffer",r.onopen=()=>{o="",e()},r.onmessage=({data:a})=>s(
new Uint8Array(a)),r.onclose=({code:a})=>n(`the socket closed with code ${a}${o}`),r}};async function He(i){let t=(e,s)=>s??
`https://${e}`;return new nt(await gt.open(ri,i,t))}var E=i=>document.getElementById(i),oi=i=>new Promise(t=>setTimeout(t,i)),Fe=(i,t)=>Math.hypot(i.x-t.x,(i.y-t.y)/2),Ft=i=>JSON.
parse(i.text),zt=i=>{E("trouble").textContent=i.message};addEventListener("unhandledrejection",({reason:i})=>zt(i));addEventListener(
"error",({error:i})=>zt(i));async function ze(i){let t={authorization:`Bearer ${location.hash.split("=")[1]}`},e=await(await fetch(
i,{method:"POST",headers:t})).json();if(e.error)throw new Error(e.error.message);return e}var{name:F,token:ai,addresses:hi}=await ze(
"/game/join"),St=await He({addresses:hi,token:ai,site:"paris"}),je=St.partition("local","game/world"),Ye=i=>St.partition(
"local",`game/player/${i}`),jt=Ye(F),Ge=[...document.querySelectorAll("section")],b={x:5,y:20+Math.random()*60},mt={...b},
Ht=new Map,yt=[],wt,We=(i,t)=>jt.put(`input/${i}`,t);function ci(){let i=Math.min(1,.9/Fe(b,mt));b.x+=(mt.x-b.x)*i,b.y+=
(mt.y-b.y)*i,Yt(F,"player me",b).textContent=F,St.setSite(Ge[Math.min(2,Math.floor(b.x/100*3))].dataset.site)}async function di(){
let i=performance.now();({leader:wt}=await jt.put("input/position",JSON.stringify(b),{ttlMs:1e4}));let t=St.topology.nodes.
get(wt??-1);E("latency").textContent=`${(performance.now()-i).toFixed(0)} ms`,E("leader").textContent=`n${wt} in ${t?.site}`,
E("trouble").textContent="";for(let e of Ge)e.classList.toggle("leads",t?.zone.endsWith(e.dataset.site)===!0);for(let e of Ht.
values())Fe(b,Ft(e))<2&&await We(e.key,F)}async function ui(){for await(let{items:i}of je.mirror({prefix:"lantern/"})){for(let t of Ht.
keys())i.has(t)||Xe(t);for(let[t,e]of i)Yt(t,"lantern",Ft(e));Ht=i}}async function fi(){for await(let{items:i}of jt.mirror(
{prefix:"lantern/"}))yt=[...i.keys()],E("lanterns").textContent=String(yt.length)}async function li(){let i=new Set([F]);
for await(let{items:t}of je.mirror({prefix:"player/"}))for(let e of t.keys()){let s=e.slice(7);i.has(s)||(i.add(s),pi(s).
finally(()=>i.delete(s)))}}async function pi(i){for await(let{items:t}of Ye(i).mirror({prefix:"input/position"})){let e=t.
get("input/position");if(!e)return Xe(i);let s=Yt(i,"player",Ft(e));s.textContent=i,s.onclick=n=>{n.stopPropagation(),yt[0]&&
We(yt[0],i)}}}function Yt(i,t,{x:e,y:s}){let n=E(i)??E("map").appendChild(document.createElement("div"));return Object.assign(
n.style,{left:`${e}%`,top:`${s}%`}),Object.assign(n,{id:i,className:t})}function Xe(i){document.getElementById(i)?.remove()}
E("map").onclick=({clientX:i,clientY:t})=>{let{left:e,top:s,width:n,height:r}=E("map").getBoundingClientRect();mt={x:(i-
e)/n*100,y:(t-s)/r*100}};E("kill").onclick=()=>ze(`/demo/kill/node/${wt}`);E("again").setAttribute("href",location.href);
setInterval(ci,30);for(let i of[ui,fi,li])i();for(;;)await Promise.all([di().catch(zt),oi(100)]);
